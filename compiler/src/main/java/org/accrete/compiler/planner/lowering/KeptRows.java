package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.check.StepOffsets;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.check.StepRead;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/**
 * Writes the rules that say which steps of a relation outlast the few that follow them. Their head
 * has the step that applies the rule, and then the row that is kept.
 *
 * <p>A later rule needs a step only if its <em>guards</em> hold there: its tests of the counter,
 * and its other atoms and negations of the recursion, as in {@code ?- done(i), rank(i, v, r).} The
 * rule derives the same from the kept rows as from all. If a test or an atom among the guards fails
 * on all rows, it fails on fewer. If none does, then all that the rule negates is kept, because
 * negations guard only atoms.
 */
final class KeptRows {
  /** A guard may look so many steps ahead or back. */
  private static final int MOST_OFFSET = 8;

  private KeptRows() {}

  static String nameFor(String relation) {
    return "kept rows of " + relation;
  }

  /** {@code readers} has the rules of later strata that the answers depend on. */
  static List<Rule> rules(Relation relation, StepOrder order, List<Rule> readers) {
    String name = relation.name();
    int counter = order.counterOf(name);
    Rule all = keeping(relation, counter, new Variable("#step", Type.NUMBER), List.of(), 1);
    if (relation.isRequired()
        || order.rules().stream()
            .flatMap(rule -> order.reads(rule).stream())
            .anyMatch(read -> read.relation().equals(name) && read.lag(counter).isEmpty())) {
      return List.of(all);
    }
    Set<Rule> rules = new LinkedHashSet<>();
    for (Rule reader : readers) {
      StepOffsets none = StepOffsets.from(new Term.Text(""), List.of());
      for (StepRead read : StepRead.in(reader.body(), none, name::equals)) {
        rules.add(
            read.argument(counter)
                .flatMap(step -> guarded(relation, read, step, reader.body(), order))
                .orElse(all));
      }
    }
    return rules.contains(all) ? List.of(all) : List.copyOf(rules);
  }

  /** Empty if any step may be needed. */
  private static Optional<Rule> guarded(
      Relation relation, StepRead read, Term step, List<Literal> body, StepOrder order) {
    StepOffsets offsets = StepOffsets.from(step, body);
    List<Literal> guards = new ArrayList<>();
    Set<Variable> bound = new LinkedHashSet<>();
    long ahead = 1;
    for (StepRead other : StepRead.in(body, offsets, order::contains)) {
      Literal literal = other.literal();
      long offset = -other.lag(order.counterOf(other.relation())).orElse(Long.MAX_VALUE);
      if (body.contains(literal)
          && Math.abs(offset) <= MOST_OFFSET
          && !(other.relation().equals(relation.name()) && offset == 0)
          && StepOrder.cannotFail(literal, offsets)
          && (!other.isStrict() || (!read.isStrict() && isKnown(literal, offsets, Set.of())))) {
        guards.add(literal);
        bound.addAll(literal.variables());
        ahead = Math.max(ahead, offset);
      }
    }
    body.stream()
        .filter(each -> each instanceof Literal.Test || each instanceof Literal.Equality)
        .filter(each -> StepOrder.cannotFail(each, offsets) && isKnown(each, offsets, bound))
        .forEach(guards::add);
    return offsets.of(step).isPresent() && (!guards.isEmpty() || offsets.onlyStep().isPresent())
        ? Optional.of(keeping(relation, order.counterOf(relation.name()), step, guards, ahead))
        : Optional.empty();
  }

  private static boolean isKnown(Literal literal, StepOffsets offsets, Set<Variable> bound) {
    return literal.variables().stream()
        .allMatch(each -> bound.contains(each) || offsets.of(each).isPresent());
  }

  private static Rule keeping(
      Relation relation, int counter, Term step, List<Literal> guards, long lag) {
    List<Term> row = new ArrayList<>();
    relation.readTypes().forEach(type -> row.add(new Variable("#kept" + row.size(), type)));
    row.set(counter, step);
    Term later =
        new Term.Apply(
            ScalarOperator.ADD, List.of(step, new Term.Constant(lag, Type.NUMBER)), Type.NUMBER);
    return OrderedLowering.rule(
        new Literal.Atom(nameFor(relation.name()), Lists.concat(List.of(later), row)),
        Lists.plus(guards, new Literal.Atom(relation.name(), row)));
  }
}
