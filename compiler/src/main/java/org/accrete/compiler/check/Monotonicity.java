package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.jspecify.annotations.Nullable;

/**
 * Checks that improving a merged value can never take back what a recursive rule concluded from it.
 *
 * <p>The engine fires each value as it improves and retracts nothing. That is sound if whatever an
 * earlier value derived is also derived, or bettered, by the final one. So a moving value may only
 * be tested in a way that stays true, and may only flow into a column that merges the way it moves.
 */
final class Monotonicity {
  /**
   * How a term moves.
   *
   * @param origin the relation whose merged column moves it
   * @param blame the smallest part of the term that already moves this way
   */
  private record Dependence(ValueDirection trend, Relation origin, Term blame) {}

  private final Rule rule;
  private final Declarations declarations;
  private final Predicate<Literal.Atom> isGrowing;
  private final SourceMap sourceMap;
  private final Set<Term.Variable> bound = new HashSet<>();
  private final Map<Term.Variable, Dependence> improving = new HashMap<>();

  private Monotonicity(
      Rule rule,
      Declarations declarations,
      Predicate<Literal.Atom> isGrowing,
      SourceMap sourceMap) {
    this.rule = rule;
    this.declarations = declarations;
    this.isGrowing = isGrowing;
    this.sourceMap = sourceMap;
  }

  static void check(
      Rule rule,
      Declarations declarations,
      Predicate<Literal.Atom> isGrowing,
      SourceMap sourceMap) {
    Monotonicity check = new Monotonicity(rule, declarations, isGrowing, sourceMap);
    List<Literal> others = new ArrayList<>();
    List<Term> joined = new ArrayList<>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom) {
        joined.addAll(check.read(atom));
      } else {
        others.add(literal);
      }
    }
    // What is left once every variable is defined can only be a test.
    boolean progressed = true;
    while (progressed) {
      progressed = others.removeIf(check::defines);
    }
    joined.forEach(term -> check.requireFixed(term, "joined on"));
    others.forEach(check::test);
    check.head();
  }

  /** Binds an atom's variables, and returns the arguments that rows are matched on. */
  private List<Term> read(Literal.Atom atom) {
    Relation relation = declarations.relation(atom.relation());
    List<Term> matched = new ArrayList<>(atom.arguments());
    if (relation.mark().improves() && isGrowing.test(atom)) {
      Term value = matched.removeLast();
      Dependence dependence = new Dependence(ValueDirection.of(relation.mark()), relation, value);
      if (!(value instanceof Term.Variable variable)
          || improving.put(variable, dependence) != null) {
        throw error(
            value,
            dependence,
            "matched against " + sourceMap.of(value).quoted(),
            monotoneTestAdvice(dependence));
      }
    }
    for (Term argument : atom.arguments()) {
      if (argument instanceof Term.Variable variable) {
        bound.add(variable);
      }
    }
    return matched;
  }

  private boolean defines(Literal literal) {
    return switch (literal) {
      case Literal.Equality(Term left, Term right) -> assigns(left, right) || assigns(right, left);
      case Literal.Range range -> generates(range, range.result());
      case Literal.Aggregate aggregate -> generates(aggregate, aggregate.result());
      default -> false;
    };
  }

  private boolean assigns(Term target, Term value) {
    if (!(target instanceof Term.Variable variable)
        || !bound.containsAll(value.variables())
        || !bound.add(variable)) {
      return false;
    }
    dependence(value).ifPresent(dependence -> improving.put(variable, dependence));
    return true;
  }

  private boolean generates(Literal literal, Term.Variable result) {
    List<Term> inputs = literal.terms().subList(1, literal.terms().size());
    if (!bound.containsAll(Term.variablesOf(inputs)) || !bound.add(result)) {
      return false;
    }
    test(literal);
    return true;
  }

  private void test(Literal literal) {
    if (literal instanceof Literal.Test(Term condition)) {
      Dependence dependence = dependence(condition).orElse(null);
      if (dependence != null && dependence.trend() != ValueDirection.RISES) {
        requireMonotone(dependence, condition);
        String use = "tested by " + sourceMap.of(literal).quoted() + ", which can turn false";
        throw error(literal, dependence, use, monotoneTestAdvice(dependence));
      }
      return;
    }
    String use =
        switch (literal) {
          case Literal.Negation _ -> "used in a negation";
          case Literal.Range _ -> "used in a range";
          case Literal.Aggregate _ -> "used in an aggregate";
          default -> "tested for equality, which can turn false";
        };
    literal.terms().forEach(term -> requireFixed(term, use));
  }

  private void head() {
    Relation head = declarations.relation(rule.head().relation());
    for (int column = 0; column < head.arity(); column++) {
      Term argument = rule.head().arguments().get(column);
      Dependence dependence = dependence(argument).orElse(null);
      if (dependence == null) {
        continue;
      }
      Mark mark = column == head.arity() - 1 ? head.mark() : Mark.NONE;
      String target =
          "column `%s` of `%s`".formatted(head.columns().get(column).name(), head.name());
      String suitable = dependence.trend() == ValueDirection.FALLS ? "`min`" : "`max`";
      if (mark != Mark.MIN && mark != Mark.MAX) {
        String use =
            "copied into " + target + ", which would keep the values that it passes through";
        throw error(argument, dependence, use, "put it in a last column marked " + suitable);
      }
      requireMonotone(dependence, null);
      if (dependence.trend() != ValueDirection.of(mark)) {
        String use =
            "merged into " + target + ", which would keep the worst value that it passes through";
        throw error(argument, dependence, use, "mark that column " + suitable);
      }
    }
  }

  private void requireFixed(Term term, String use) {
    Dependence dependence = dependence(term).orElse(null);
    if (dependence != null) {
      throw error(term, dependence, use, monotoneTestAdvice(dependence));
    }
  }

  /**
   * Refuses a calculation that is not monotone, unless that is the test which the caller will
   * refuse.
   */
  private void requireMonotone(Dependence dependence, @Nullable Term test) {
    if (dependence.trend() == ValueDirection.NON_MONOTONE && !dependence.blame().equals(test)) {
      throw error(
          dependence.blame(),
          dependence,
          "used in "
              + sourceMap.of(dependence.blame()).quoted()
              + ", which need not preserve its order",
          "only add it, subtract from it, take its min or max, or multiply or divide it by a"
              + " factor that cannot be negative, such as a constant or `max(w, 0)`");
    }
  }

  /** Empty if the term is fixed. */
  private Optional<Dependence> dependence(Term term) {
    if (!(term instanceof Term.Apply apply)) {
      return Optional.ofNullable(
          term instanceof Term.Variable variable ? improving.get(variable) : null);
    }
    List<Optional<Dependence>> operands = apply.operands().stream().map(this::dependence).toList();
    ValueDirection trend =
        ValueDirection.of(
            apply,
            operands.stream()
                .map(each -> each.map(Dependence::trend).orElse(ValueDirection.FIXED))
                .toList());
    List<Dependence> causes = operands.stream().flatMap(Optional::stream).toList();
    return causes.stream()
        .filter(cause -> cause.trend() == trend)
        .findFirst()
        .or(() ->
            causes.stream().findFirst().map(cause -> new Dependence(trend, cause.origin(), term)));
  }

  private static String monotoneTestAdvice(Dependence dependence) {
    String bound = dependence.origin().mark() == Mark.MIN ? "<=" : ">=";
    return "test only that it is `" + bound + "` a fixed bound, which stays true";
  }

  private ProgramError error(Object place, Dependence dependence, String use, String rewrite) {
    Relation origin = dependence.origin();
    return sourceMap
        .of(place)
        .error(
            "non-monotone use: the %s of `%s` can still %s inside its own recursion, but is %s"
                .formatted(
                    origin.mark().name().toLowerCase(Locale.ROOT),
                    origin.name(),
                    origin.mark() == Mark.MIN ? "fall" : "rise",
                    use),
            rewrite
                + "; or move this use to a relation that `"
                + origin.name()
                + "` does not depend on, which sees only final values");
  }
}
