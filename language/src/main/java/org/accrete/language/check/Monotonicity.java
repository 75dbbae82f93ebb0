package org.accrete.language.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.language.program.Literal;
import org.accrete.language.program.ProgramError;
import org.accrete.language.program.Relation;
import org.accrete.language.program.Relation.Mark;
import org.accrete.language.program.Rule;
import org.accrete.language.program.Term;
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
  private record Motion(Trend trend, Relation origin, Term blame) {}

  private final Rule rule;
  private final Declarations declarations;
  private final Dependencies dependencies;
  private final Places places;
  private final Set<Term.Variable> bound = new HashSet<>();
  private final Map<Term.Variable, Motion> moving = new HashMap<>();

  private Monotonicity(
      Rule rule, Declarations declarations, Dependencies dependencies, Places places) {
    this.rule = rule;
    this.declarations = declarations;
    this.dependencies = dependencies;
    this.places = places;
  }

  static void check(
      Rule rule, Declarations declarations, Dependencies dependencies, Places places) {
    Monotonicity check = new Monotonicity(rule, declarations, dependencies, places);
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
    if (relation.mark().improves() && dependencies.isRecursive(rule, atom.relation())) {
      Term value = matched.removeLast();
      Motion motion = new Motion(Trend.of(relation.mark()), relation, value);
      if (!(value instanceof Term.Variable variable) || moving.put(variable, motion) != null) {
        throw error(
            value, motion, "matched against " + places.of(value).quoted(), lastingTest(motion));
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
    motion(value).ifPresent(motion -> moving.put(variable, motion));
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
      Motion motion = motion(condition).orElse(null);
      if (motion != null && motion.trend() != Trend.RISES) {
        requireOrderly(motion, condition);
        String use = "tested by " + places.of(literal).quoted() + ", which can turn false";
        throw error(literal, motion, use, lastingTest(motion));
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
      Motion motion = motion(argument).orElse(null);
      if (motion == null) {
        continue;
      }
      Mark mark = column == head.arity() - 1 ? head.mark() : Mark.NONE;
      String target =
          "column `%s` of `%s`".formatted(head.columns().get(column).name(), head.name());
      String suitable = motion.trend() == Trend.FALLS ? "`min`" : "`max`";
      if (mark != Mark.MIN && mark != Mark.MAX) {
        String use =
            "copied into " + target + ", which would keep the values that it passes through";
        throw error(argument, motion, use, "put it in a last column marked " + suitable);
      }
      requireOrderly(motion, null);
      if (motion.trend() != Trend.of(mark)) {
        String use =
            "merged into " + target + ", which would keep the worst value that it passes through";
        throw error(argument, motion, use, "mark that column " + suitable);
      }
    }
  }

  private void requireFixed(Term term, String use) {
    Motion motion = motion(term).orElse(null);
    if (motion != null) {
      throw error(term, motion, use, lastingTest(motion));
    }
  }

  /** Refuses a calculation that wanders, unless that is the test which the caller will refuse. */
  private void requireOrderly(Motion motion, @Nullable Term test) {
    if (motion.trend() == Trend.WANDERS && !motion.blame().equals(test)) {
      throw error(
          motion.blame(),
          motion,
          "used in " + places.of(motion.blame()).quoted() + ", which need not preserve its order",
          "only add it, subtract from it, take its min or max, or multiply or divide it by a"
              + " factor that cannot be negative, such as a constant or `max(w, 0)`");
    }
  }

  /** Empty if the term is fixed. */
  private Optional<Motion> motion(Term term) {
    if (!(term instanceof Term.Apply apply)) {
      return Optional.ofNullable(
          term instanceof Term.Variable variable ? moving.get(variable) : null);
    }
    List<Optional<Motion>> operands = apply.operands().stream().map(this::motion).toList();
    Trend trend =
        Trend.of(
            apply,
            operands.stream().map(each -> each.map(Motion::trend).orElse(Trend.FIXED)).toList());
    List<Motion> causes = operands.stream().flatMap(Optional::stream).toList();
    return causes.stream()
        .filter(cause -> cause.trend() == trend)
        .findFirst()
        .or(() ->
            causes.stream().findFirst().map(cause -> new Motion(trend, cause.origin(), term)));
  }

  private static String lastingTest(Motion motion) {
    String bound = motion.origin().mark() == Mark.MIN ? "<=" : ">=";
    return "test only that it is `" + bound + "` a fixed bound, which stays true";
  }

  private ProgramError error(Object place, Motion motion, String use, String rewrite) {
    Relation origin = motion.origin();
    return places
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
