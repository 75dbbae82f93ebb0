package org.accrete.language.planner;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Reduction;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Store.Merge;

/**
 * Defines the relation from an aggregate's groups to their results. The least and the greatest are
 * merged. Counts and sums are reduced where the group lives if that spreads the rows evenly, and
 * otherwise first in parts.
 */
record Reducing(Body.Aggregate aggregate, Lowering lowering, Scope scope) {
  /** Returns the relation's name. */
  String define(List<Branch> branches) {
    String name = scope.name(aggregate.function().name().toLowerCase(Locale.ROOT));
    return switch (aggregate.function()) {
      case MIN -> scope.define(rows(name, Merge.MIN, List.of(), branches));
      case MAX -> scope.define(rows(name, Merge.MAX, List.of(), branches));
      case COUNT -> reduce(name, Reduction.Function.COUNT, branches);
      case SUM -> reduce(name, Reduction.Function.SUM, branches);
      case MEAN -> reduce(name, Reduction.Function.MEAN, branches);
    };
  }

  long largestInput() {
    return atoms().stream()
        .flatMap(atom -> scope.known(atom).stream())
        .mapToLong(Extent::rows)
        .max()
        .orElse(0);
  }

  private Definition rows(String name, Merge merge, List<Register> between, List<Branch> branches) {
    List<Register> last = aggregate.value().stream().toList();
    Atom head = Atom.of(name, Lists.concat(Lists.concat(aggregate.group(), between), last));
    List<Clause> clauses =
        branches.stream().map(branch -> lowering.clause(head, branch.goals())).toList();
    return new Definition(name, head.types(), merge, new Definition.Free(), clauses);
  }

  private String reduce(String name, Reduction.Function function, List<Branch> branches) {
    Type type = aggregate.value().map(Register::type).orElse(Type.NUMBER);
    int width = aggregate.group().size();
    Route byGroup = new Route.Hashed(Lists.upTo(width));
    List<Register> others =
        aggregate.locals().stream()
            .filter(local -> !aggregate.value().equals(Optional.of(local)))
            .toList();
    if (largestInput() <= scope.situation().thresholds().wholeRows() || groupsAreEven()) {
      Reduction whole = new Reduction(function, type, Reduction.Phase.WHOLE);
      return scope.define(
          rows(name, Merge.SET, others, branches)
              .as(Definition.Keyed.reduced(whole, width, byGroup)));
    }
    Definition rows = rows(name + ".parts", Merge.SET, others, branches);
    Reduction partial = new Reduction(function, type, Reduction.Phase.PARTIAL);
    Definition parts = rows.as(Definition.Keyed.reduced(partial, width, routeOfParts(rows)));
    Clause gather = Clause.copying(name, scope.define(parts), parts.sealedTypes());
    Reduction total = new Reduction(function, type, Reduction.Phase.TOTAL);
    return scope.define(
        Definition.of(Merge.SET, List.of(gather))
            .as(Definition.Keyed.reduced(total, width, byGroup)));
  }

  /** Whether some relation of the body shows many groups, and none that is large. */
  private boolean groupsAreEven() {
    for (Atom atom : atoms()) {
      List<Integer> columns = atom.only(aggregate.group()::contains).columns();
      if (scope.known(atom).filter(extent -> extent.spreadsEvenly(columns)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Splits only the large groups, if they are known: every part costs a row. */
  private Route routeOfParts(Definition rows) {
    List<Register> group = aggregate.group();
    for (Atom atom : atoms()) {
      Optional<Extent> extent = scope.known(atom);
      if (extent.isPresent() && !group.isEmpty() && atom.variables().containsAll(group)) {
        List<Long> hubs = extent.get().hubs(atom.columnsOf(group));
        if (!hubs.isEmpty() && extent.get().rows() == largestInput()) {
          return new Route.Sliced(Lists.upTo(group.size()), hubs, rows.keyColumns());
        }
      }
    }
    return new Route.Hashed(rows.keyColumns());
  }

  private List<Atom> atoms() {
    return Lists.ofKind(Goal.Match.class, aggregate.body().goals()).stream()
        .map(Goal.Match::atom)
        .toList();
  }
}
