package org.accrete.benchmarks.optimiser;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/**
 * The mechanical ways of asking the same question differently. Each changes every rule that it can.
 */
enum Respelling {
  AS_WRITTEN(program -> program),
  REORDERED(Respelling::reordered),
  COLUMNS_REVERSED(program -> ColumnChanges.apply(program, false)),
  COLUMN_ADDED(program -> ColumnChanges.apply(program, true)),
  INPUTS_COPIED(Respelling::inputsCopied),
  HELPERS_FIRST(program -> eachRule(program, (now, rule) -> withHelper(now, rule, rule.body()))),
  HELPERS_LAST(
      program -> eachRule(program, (now, rule) -> withHelper(now, rule, rule.body().reversed()))),
  EQUATIONS(program -> eachRule(program, Respelling::withEquations)),
  REDUNDANT_TESTS(program -> eachRule(program, Respelling::withRedundantTests)),
  LEFT_CLOSURE(program -> Closures.introduce(program, Closures.Shape.LEFT_LINEAR)),
  RIGHT_CLOSURE(program -> Closures.introduce(program, Closures.Shape.RIGHT_LINEAR)),
  SQUARING_CLOSURE(program -> Closures.introduce(program, Closures.Shape.NON_LINEAR));

  @SuppressWarnings("ImmutableEnumChecker")
  private final UnaryOperator<Spelling> change;

  Respelling(UnaryOperator<Spelling> change) {
    this.change = change;
  }

  Spelling apply(Spelling program) {
    return change.apply(program);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static Spelling eachRule(
      Spelling program, BiFunction<Spelling, Rule, Optional<Spelling>> change) {
    Spelling changed = program;
    for (Rule rule : program.rules()) {
      changed = change.apply(changed, rule).orElse(changed);
    }
    return changed;
  }

  private static Spelling reordered(Spelling program) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> Spelling.rule(rule.head(), rule.body().reversed()))
            .toList();
    return new Spelling(program.relations().reversed(), rules.reversed(), program.facts());
  }

  /** Every input is read through a rule that only copies it. */
  private static Spelling inputsCopied(Spelling program) {
    Spelling changed = program;
    for (Relation input : program.relations()) {
      if (input.isInput() && program.rulesOf(input.name()).isEmpty()) {
        String copy = "copy_of_" + input.name();
        List<Rule> rules =
            changed.rules().stream()
                .map(rule ->
                    Spelling.rule(
                        rule.head(),
                        ColumnChanges.mapAtoms(rule.body(), input, copy, UnaryOperator.identity())))
                .toList();
        List<Term> row = ColumnChanges.row(input.types());
        Rule copying =
            Spelling.rule(
                new Literal.Atom(copy, row), List.of(new Literal.Atom(input.name(), row)));
        changed =
            changed
                .replacing(
                    changed.rules(),
                    Lists.plus(rules, copying),
                    List.of(Spelling.relation(copy, input.types(), Relation.Mark.NONE)))
                .orElseThrow();
      }
    }
    return changed;
  }

  /**
   * The first two atoms, in the given order, that share a variable are joined in a rule of their
   * own.
   */
  private static Optional<Spelling> withHelper(Spelling program, Rule rule, List<Literal> order) {
    List<Literal.Atom> atoms = Lists.ofKind(Literal.Atom.class, order);
    for (Literal.Atom first : atoms) {
      for (Literal.Atom second : atoms.subList(atoms.indexOf(first) + 1, atoms.size())) {
        if (!Collections.disjoint(first.variables(), second.variables())) {
          return withHelper(program, rule, first, second);
        }
      }
    }
    return Optional.empty();
  }

  /** A helper that carries a value which may still improve must merge it, as its last column. */
  private static Optional<Spelling> withHelper(
      Spelling program, Rule rule, Literal.Atom first, Literal.Atom second) {
    List<Literal> rest = Lists.minus(Lists.minus(rule.body(), first), second);
    List<Term.Variable> needed =
        Lists.plus(rest, rule.head()).stream()
            .flatMap(literal -> literal.variables().stream())
            .toList();
    List<Term> passed =
        new ArrayList<>(
            Term.variablesOf(Lists.concat(first.arguments(), second.arguments())).stream()
                .filter(needed::contains)
                .toList());
    Relation.Mark mark = Relation.Mark.NONE;
    for (Literal.Atom atom : List.of(first, second)) {
      Relation read = program.relation(atom.relation());
      if (read.name().equals(rule.head().relation())
          && read.mark().improves()
          && passed.remove(atom.arguments().getLast())) {
        passed.add(atom.arguments().getLast());
        mark = read.mark();
      }
    }
    Literal.Atom helper = new Literal.Atom("helper" + program.relations().size(), passed);
    return program.replacing(
        List.of(rule),
        List.of(
            Spelling.rule(helper, List.of(first, second)),
            Spelling.rule(rule.head(), Lists.plus(rest, helper))),
        List.of(
            Spelling.relation(helper.relation(), passed.stream().map(Term::type).toList(), mark)));
  }

  /** An argument {@code s - 1} becomes a variable {@code t}, with {@code (s - 1) - t = 0}. */
  private static Optional<Spelling> withEquations(Spelling program, Rule rule) {
    List<Literal> body = new ArrayList<>();
    List<Literal> equations = new ArrayList<>();
    for (Literal literal : rule.body()) {
      if (!(literal instanceof Literal.Atom(String relation, List<Term> written))) {
        body.add(literal);
        continue;
      }
      List<Term> arguments = new ArrayList<>(written);
      for (int at = 0; at < arguments.size(); at++) {
        if (!(written.get(at) instanceof Term.Variable) && written.get(at).type() == Type.NUMBER) {
          arguments.set(at, new Term.Variable("unknown" + equations.size(), Type.NUMBER));
          Term difference =
              new Term.Apply(
                  ScalarOperator.SUBTRACT,
                  List.of(written.get(at), arguments.get(at)),
                  Type.NUMBER);
          equations.add(new Literal.Equality(difference, new Term.Constant(0, Type.NUMBER)));
        }
      }
      body.add(new Literal.Atom(relation, arguments));
    }
    return equations.isEmpty()
        ? Optional.empty()
        : program.replacing(
            List.of(rule),
            List.of(Spelling.rule(rule.head(), Lists.concat(body, equations))),
            List.of());
  }

  /**
   * The last atom comes again with only its first argument, which is also compared with what no id
   * is.
   */
  private static Optional<Spelling> withRedundantTests(Spelling program, Rule rule) {
    List<Literal.Atom> atoms = Lists.ofKind(Literal.Atom.class, rule.body());
    if (atoms.isEmpty()
        || atoms.getLast().arguments().isEmpty()
        || atoms.getLast().arguments().getFirst().type() != Type.NUMBER) {
      return Optional.empty();
    }
    Literal.Atom last = atoms.getLast();
    Term id = last.arguments().getFirst();
    List<Term> weaker =
        new ArrayList<>(ColumnChanges.row(last.arguments().stream().map(Term::type).toList()));
    weaker.set(0, id);
    List<Literal> tests =
        List.of(
            new Literal.Atom(last.relation(), weaker),
            new Literal.Equality(id, id),
            new Literal.Test(
                new Term.Apply(
                    ScalarOperator.NOT_EQUAL,
                    List.of(id, new Term.Constant(-987_654_321, Type.NUMBER)),
                    Type.NUMBER)));
    return program.replacing(
        List.of(rule),
        List.of(Spelling.rule(rule.head(), Lists.concat(rule.body(), tests))),
        List.of());
  }
}
