package org.accrete.compiler.planner.passes;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * A recursion that only passes a least or greatest label along links that do not depend on it. One
 * column is the vertex; any other key columns are passed on unchanged.
 *
 * @param order the relation's columns, as further keys, then the vertex, then the label
 * @param seeds derive the vertices' first labels, in that order of columns
 * @param links derive the further keys and two vertices, from the first of which a label passes
 * @param absorbed what the link clauses do to a label on its way
 */
record LabelPropagation(
    List<Integer> order, List<Clause> seeds, List<Clause> links, Set<Absorbed> absorbed) {
  /** The end of a link whose id replaces the label if it is better. */
  enum Absorbed {
    NEITHER,
    SOURCE,
    TARGET
  }

  private record Link(Clause clause, Absorbed absorbed) {}

  static Optional<LabelPropagation> of(
      LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    Definition labels = stratum.definitions().getFirst();
    if (stratum.definitions().size() > 1
        || !stratum.isPlain()
        || (labels.merge() != Merge.MIN && labels.merge() != Merge.MAX)) {
      return Optional.empty();
    }
    List<Integer> keys = stratum.invariantColumns();
    List<Integer> order =
        Lists.concat(keys, Lists.without(Lists.upTo(labels.types().size()), keys));
    if (order.size() != keys.size() + 2) {
      return Optional.empty();
    }
    List<Clause> seeds = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (Clause clause : labels.clauses()) {
      List<Goal.Match> recursive = clause.matches(List.of(labels.name()));
      if (recursive.isEmpty()) {
        seeds.add(clause.deriving("", clause.head().at(order)));
      } else if (recursive.size() == 1
          && recursive.getFirst().atom().columns().containsAll(order)) {
        link(
                withConstantKeys(clause, keys, statistics),
                recursive.getFirst(),
                order,
                labels.merge())
            .ifPresent(links::add);
      }
    }
    return !links.isEmpty()
            && !seeds.isEmpty()
            && seeds.size() + links.size() == labels.clauses().size()
        ? Optional.of(
            new LabelPropagation(
                order,
                seeds,
                links.stream().map(Link::clause).toList(),
                links.stream().map(Link::absorbed).collect(toSet())))
        : Optional.empty();
  }

  boolean hasFurtherKeys() {
    return order.size() > 2;
  }

  boolean passesLabelsUnchanged() {
    return absorbed.equals(Set.of(Absorbed.NEITHER));
  }

  /**
   * The links must bind every key. One that only the seeds give is no obstacle if it has one value.
   */
  private static Clause withConstantKeys(
      Clause clause, List<Integer> keys, ProgramStatistics statistics) {
    List<Goal> body = new ArrayList<>(clause.body());
    for (Register key : clause.head().at(keys)) {
      if (clause.uses().getOrDefault(key, 0) == 2 && key.type() != Type.FLOAT) {
        statistics
            .bounds(clause.body())
            .of(key)
            .onlyValue()
            .ifPresent(value ->
                body.add(new Goal.Define(key, new Expression.Constant(value, key.type()))));
      }
    }
    return clause.with(clause.head(), List.copyOf(body));
  }

  private static Optional<Link> link(
      Clause clause, Goal.Match recursive, List<Integer> order, Merge merge) {
    int vertex = order.get(order.size() - 2);
    List<Register> ends = List.of(recursive.atom().at(vertex), clause.head().at(vertex));
    Register label = recursive.atom().at(order.getLast());
    Register passed = clause.head().at(order.getLast());
    List<Goal> rest = Lists.minus(clause.body(), recursive);
    Absorbed absorbed = Absorbed.NEITHER;
    ScalarOperator better = merge == Merge.MIN ? ScalarOperator.MIN : ScalarOperator.MAX;
    for (Goal.Define define : Lists.ofKind(Goal.Define.class, rest)) {
      if (absorbed == Absorbed.NEITHER
          && define.variable().equals(passed)
          && define.value() instanceof Expression.Apply(var operator, var operands, _)
          && operator == better
          && operands.size() == 2
          && operands.contains(label)
          && ends.stream().anyMatch(operands::contains)) {
        absorbed = operands.contains(ends.getLast()) ? Absorbed.TARGET : Absorbed.SOURCE;
        rest = Lists.minus(rest, define);
      }
    }
    List<Register> bound = Goal.boundBy(rest);
    List<Register> row = Lists.concat(clause.head().at(order.subList(0, order.size() - 2)), ends);
    boolean passesLabel =
        passed.equals(label) == (absorbed == Absorbed.NEITHER)
            && Goal.evaluable(rest).size() == rest.size()
            && rest.stream().anyMatch(Goal.Match.class::isInstance)
            && bound.containsAll(row)
            && !bound.contains(label)
            && !bound.contains(passed);
    return passesLabel
        ? Optional.of(new Link(clause.with(Atom.of("", row), rest), absorbed))
        : Optional.empty();
  }
}
