package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * A copy of a stratum that has at least the rows which a {@link Demand} asks for.
 *
 * @param name the relation that stands in for the one asked of
 */
record RestrictedCopy(String name, List<Definition> definitions) {
  private static final int MOST_ADORNMENTS = 8;

  /**
   * Takes the cheapest way that applies. If the recursion passes a demanded column on unchanged,
   * rows with different values there never meet, and only the clauses that start it need a filter.
   * Otherwise it is {@linkplain Factoring factored} or {@linkplain PathSums turned round}, or else
   * demand is passed from atom to atom.
   */
  static Optional<RestrictedCopy> of(
      LogicalProgram.Stratum stratum,
      Demand demand,
      RelationNames names,
      ProgramStatistics statistics) {
    List<Integer> invariant =
        demand.columns().stream().filter(stratum.invariantColumns()::contains).toList();
    double values = statistics.cardinality(demand.relation()).distinct(invariant);
    if (!invariant.isEmpty() && (invariant.equals(demand.columns()) || values > demand.rows())) {
      return new Adorning(stratum, names).copy(demand.only(invariant));
    }
    return Factoring.of(stratum, demand, names, statistics)
        .or(() ->
            PathSums.passingOn(demand.columns(), stratum, statistics)
                .flatMap(turned -> new Adorning(turned, names).copy(demand)))
        .or(() -> new Adorning(stratum, names).copy(demand));
  }

  /** A relation, with the columns whose values are demanded. */
  private record Adornment(String relation, List<Integer> bound) {}

  /**
   * The names of an adornment's copy and of its demand, with the clauses that derive the demand.
   */
  private record Names(String copy, String demand, List<Clause> demanding) {}

  /** The magic-sets transformation proper. */
  private static final class Adorning {
    private final LogicalProgram.Stratum stratum;
    private final RelationNames names;
    private final Map<Adornment, Names> adorned = new LinkedHashMap<>();

    Adorning(LogicalProgram.Stratum stratum, RelationNames names) {
      this.stratum = stratum;
      this.names = names;
    }

    /** Empty if some atom of the recursion would be asked for everything. */
    Optional<RestrictedCopy> copy(Demand demand) {
      Names first = namesOf(new Adornment(demand.relation(), demand.columns()));
      first
          .demanding()
          .add(demand.clause().deriving(first.demand(), demand.clause().head().variables()));
      List<Definition> definitions = new ArrayList<>();
      for (int done = 0; done < adorned.size(); done++) {
        Adornment next = List.copyOf(adorned.keySet()).get(done);
        if (next.bound().isEmpty() || done == MOST_ADORNMENTS) {
          return Optional.empty();
        }
        Definition relation = stratum.definition(next.relation());
        definitions.add(
            relation.renamedTo(
                namesOf(next).copy(),
                relation.clauses().stream().map(each -> restrict(each, next)).toList()));
      }
      adorned
          .values()
          .forEach(
              each -> definitions.add(Definition.of(Merge.SET, List.copyOf(each.demanding()))));
      return Optional.of(new RestrictedCopy(first.copy(), definitions));
    }

    private Names namesOf(Adornment adornment) {
      return adorned.computeIfAbsent(
          adornment,
          _ ->
              new Names(
                  names.next("restricted %s", adornment.relation()),
                  names.next("demand for %s", adornment.relation()),
                  new ArrayList<>()));
    }

    private Clause restrict(Clause clause, Adornment head) {
      List<Register> given = clause.head().at(head.bound());
      Goal guard = new Goal.Match(Atom.of(namesOf(head).demand(), given));
      List<Goal> body = new ArrayList<>();
      boolean guarded = false;
      for (Goal goal : clause.body()) {
        if (!(goal instanceof Goal.Match(Atom atom) && stratum.contains(atom.relation()))) {
          body.add(goal);
          continue;
        }
        List<Goal> passing =
            boundColumns(atom, List.of(guard)).size() >= given.size()
                ? List.of(guard)
                : reachedFrom(guard, clause);
        Adornment asked = new Adornment(atom.relation(), boundColumns(atom, passing));
        Names callee = namesOf(asked);
        if (asked.equals(head) && atom.at(asked.bound()).equals(given)) {
          guarded = true;
        } else {
          callee
              .demanding()
              .add(
                  clause
                      .with(Atom.of(callee.demand(), atom.at(asked.bound())), passing)
                      .withoutUnusedColumns());
        }
        body.add(goal.onRelation(_ -> callee.copy()));
      }
      return clause.with(clause.head(), guarded ? body : Lists.plus(body, guard));
    }

    /** Only values that are found in rows are demanded: computed ones might never run out. */
    private List<Integer> boundColumns(Atom atom, List<Goal> passing) {
      List<Register> found =
          Goal.boundBy(passing.stream().filter(Goal.Match.class::isInstance).toList());
      return atom.only(found::contains).columns().stream()
          .filter(stratum.definition(atom.relation()).groupColumns()::contains)
          .toList();
    }

    /** The guard, with the goals of lower strata that its values lead to. */
    private List<Goal> reachedFrom(Goal guard, Clause clause) {
      List<Goal> reached = new ArrayList<>(List.of(guard));
      for (int before = 0; reached.size() > before; ) {
        before = reached.size();
        List<Register> bound = Goal.boundBy(reached);
        clause.body().stream()
            .filter(goal ->
                goal.relation().filter(stratum::contains).isEmpty() && !reached.contains(goal))
            .filter(goal ->
                bound.containsAll(goal.reads()) && !Collections.disjoint(goal.variables(), bound))
            .toList()
            .forEach(reached::add);
      }
      return reached;
    }
  }
}
