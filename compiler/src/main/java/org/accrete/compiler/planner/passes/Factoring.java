package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Turns a linear recursion round, so that it starts from the values that are asked for.
 *
 * <p>Given a few {@code x} in {@code reaches(x, z) :- edge(x, y), reaches(y, z)}, plain magic sets
 * would still derive all that each vertex on the way reaches. But {@code z} is only passed on, so
 * it is enough to find the vertices on the way from each {@code x}, its <em>context</em>, and to
 * apply the clauses that start the recursion to those (Kemp, Ramamohanarao and Somogyi, 1990).
 */
final class Factoring {
  private final Definition relation;
  private final List<Integer> bound;
  private final List<Integer> free;
  private final List<Clause> exits = new ArrayList<>();

  /** The recursive clauses that pass the free columns on, and those that pass the bound ones on. */
  private final List<Clause> steps = new ArrayList<>();

  private final List<Clause> continuations = new ArrayList<>();

  private Factoring(Definition relation, List<Integer> bound) {
    this.relation = relation;
    this.bound = bound;
    free = Lists.without(Lists.upTo(relation.types().size()), bound);
  }

  /** Empty unless the stratum has this shape, and contexts are no larger than what they replace. */
  static Optional<RestrictedCopy> of(
      LogicalProgram.Stratum stratum,
      Demand demand,
      RelationNames names,
      ProgramStatistics statistics) {
    Factoring factoring = new Factoring(stratum.definition(demand.relation()), demand.columns());
    if (stratum.definitions().size() > 1
        || !stratum.clauses().stream().allMatch(factoring::classify)) {
      return Optional.empty();
    } else if (factoring.isClosureOfItsExits()) {
      return Optional.of(factoring.closure(demand, names));
    }
    double targets =
        factoring.exits.stream()
            .mapToDouble(
                exit -> statistics.estimate(exit.body()).distinct(exit.head().at(factoring.free)))
            .sum();
    return demand.rows() <= targets
        ? Optional.of(factoring.withContext(demand, names))
        : Optional.empty();
  }

  private boolean classify(Clause clause) {
    List<Goal.Match> recursive = clause.matches(List.of(relation.name()));
    if (recursive.isEmpty()) {
      return exits.add(clause);
    } else if (recursive.size() > 1 || relation.merge() == Merge.COUNT) {
      return false;
    } else if (onlyPassesOn(clause, bound)) {
      return continuations.add(clause);
    }
    Atom atom = recursive.getFirst().atom();
    List<Goal> matches = rest(clause).stream().filter(Goal.Match.class::isInstance).toList();
    return onlyPassesOn(clause, free)
        && atom.columns().containsAll(bound)
        && Lists.concat(Goal.boundBy(matches), clause.head().at(bound)).containsAll(atom.at(bound))
        && steps.add(clause);
  }

  private boolean onlyPassesOn(Clause clause, List<Integer> columns) {
    return clause.onlyPassesOn(recursiveAtom(clause), columns);
  }

  /** Whether each step is what some exit derives and each exit is a step, as in a closure. */
  private boolean isClosureOfItsExits() {
    List<Clause> links =
        steps.stream()
            .map(step ->
                step.with(
                    Atom.of("", Lists.concat(step.head().at(bound), recursiveAtom(step).at(bound))),
                    rest(step)))
            .toList();
    List<Clause> starts =
        exits.stream()
            .map(exit -> exit.deriving("", exit.head().at(Lists.concat(bound, free))))
            .toList();
    return relation.merge() == Merge.SET
        && continuations.isEmpty()
        && CanonicalForm.of(links).equals(CanonicalForm.of(starts));
  }

  /** The answer is then its own context. */
  private RestrictedCopy closure(Demand demand, RelationNames names) {
    String copy = names.next("restricted %s", relation.name());
    String asked = names.next("demand for %s", relation.name());
    List<Clause> clauses = new ArrayList<>();
    for (Clause exit : exits) {
      List<Register> from = exit.head().at(bound);
      List<Register> start = start(exit);
      clauses.add(
          exit.with(exit.head(), Lists.plus(exit.body(), new Goal.Match(Atom.of(asked, from)))));
      clauses.add(
          exit.with(
              row(copy, start, exit.head().at(free)),
              Lists.plus(exit.body(), new Goal.Match(row(copy, start, from)))));
    }
    Clause asking = demand.clause().deriving(asked, demand.clause().head().variables());
    return new RestrictedCopy(
        copy,
        List.of(Definition.of(Merge.SET, List.of(asking)), relation.renamedTo(copy, clauses)));
  }

  private RestrictedCopy withContext(Demand demand, RelationNames names) {
    String copy = names.next("restricted %s", relation.name());
    String context = names.next("context of %s", relation.name());
    List<Register> asked = demand.clause().head().variables();
    List<Clause> walking =
        new ArrayList<>(List.of(demand.clause().deriving(context, Lists.concat(asked, asked))));
    for (Clause step : steps) {
      List<Register> start = start(step);
      Goal reached = new Goal.Match(Atom.of(context, Lists.concat(start, step.head().at(bound))));
      walking.add(
          step.with(
              Atom.of(context, Lists.concat(start, recursiveAtom(step).at(bound))),
              Lists.plus(rest(step), reached)));
    }
    List<Clause> clauses = new ArrayList<>();
    for (Clause exit : exits) {
      List<Register> start = start(exit);
      Goal reached = new Goal.Match(Atom.of(context, Lists.concat(start, exit.head().at(bound))));
      clauses.add(
          exit.with(row(copy, start, exit.head().at(free)), Lists.plus(exit.body(), reached)));
    }
    continuations.forEach(clause ->
        clauses.add(clause.onRelations(name -> name.equals(relation.name()) ? copy : name)));
    return new RestrictedCopy(
        copy, List.of(Definition.of(Merge.SET, walking), relation.renamedTo(copy, clauses)));
  }

  /** New variables of the clause, for the values that were asked for. */
  private List<Register> start(Clause clause) {
    return Lists.pick(relation.types(), bound).stream()
        .map(type -> clause.variables().named("start", type))
        .toList();
  }

  private Atom row(String name, List<Register> inBound, List<Register> inFree) {
    List<Integer> places =
        Lists.positions(Lists.concat(bound, free), Lists.upTo(relation.types().size()));
    return Atom.of(name, Lists.pick(Lists.concat(inBound, inFree), places));
  }

  private Atom recursiveAtom(Clause clause) {
    return clause.matches(List.of(relation.name())).getFirst().atom();
  }

  private List<Goal> rest(Clause clause) {
    return Lists.minus(clause.body(), new Goal.Match(recursiveAtom(clause)));
  }
}
