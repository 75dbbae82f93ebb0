package org.accrete.compiler.planner.worklist;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.ClauseEstimate;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Defines counts and sums over the distinct rows of a relation that share its leading columns. They
 * are reduced where the group lives if that spreads the rows evenly, and otherwise first in parts.
 *
 * @param rows a set, whose name and role the results take
 */
public record ReductionPlanner(Definition rows, int groupColumns, Worklist worklist) {
  /**
   * A hub may have so many partitions' share of the rows. Its groups are large, so it has far less
   * than that of the partial aggregates.
   */
  private static final int SHARES_OF_A_HUB = 16;

  /**
   * A {@code count} column keeps a key's witnesses in one partition, which a large key fills, and
   * in a hash table, which is slower than grouping them afterwards unless they come many times
   * each.
   */
  public static Definition spreadCount(Definition counted, Worklist worklist) {
    if (counted.clauses().isEmpty()) {
      return counted;
    }
    String name = "counts of " + counted.name();
    List<Clause> witnesses =
        counted.clauses().stream()
            .map(each -> each.deriving(name, each.head().variables()))
            .toList();
    ReductionPlanner reducing =
        new ReductionPlanner(
            Definition.of(Merge.SET, witnesses), counted.keyColumns().size(), worklist);
    if (reducing.fitsWhole() && !reducing.isLargeWithFewRepeats() && !reducing.isAccumulated()) {
      return counted;
    }
    String counts = reducing.define(Reduction.Function.COUNT, Type.NUMBER);
    Clause copy = Clause.copying(counted.name(), counts, counted.sealedTypes());
    return Definition.of(Merge.SET, List.of(copy)).as(counted.form());
  }

  /** Defines the relation of group, result and fault code, and returns its name. */
  public String define(Reduction.Function function, Type type) {
    boolean hasValue = function != Reduction.Function.COUNT;
    return new ReductionPlanner(
            DeterminedColumns.drop(rows, groupColumns, hasValue, worklist), groupColumns, worklist)
        .defineInPhases(function, type);
  }

  private String defineInPhases(Reduction.Function function, Type type) {
    Reduction whole = new Reduction(function, type, groupColumns, Reduction.Phase.WHOLE);
    if (isAccumulated()) {
      return define(rows, whole, isViewWithEvenFirstColumn() ? 1 : groupColumns);
    } else if (fitsWhole()) {
      return define(rows, whole, groupColumns);
    }
    Reduction partial = whole.in(Reduction.Phase.PARTIAL);
    String parts =
        StageBuilder.displayName(rows.name()) + " in parts" + StageBuilder.version(rows.name());
    List<Clause> clauses =
        rows.clauses().stream().map(each -> each.deriving(parts, each.head().variables())).toList();
    define(Definition.of(Merge.SET, clauses), partial, groupColumns, routeOfParts());
    List<Type> types = partial.reducedTypes(rows.types());
    Definition gathered =
        Definition.of(Merge.SET, List.of(Clause.copying(rows.name(), parts, types)))
            .as(rows.form());
    return define(gathered, whole.in(Reduction.Phase.TOTAL), groupColumns);
  }

  private String define(Definition input, Reduction reduction, int keyColumns) {
    return define(input, reduction, keyColumns, new Route.Hashed(Lists.upTo(keyColumns)));
  }

  private String define(Definition input, Reduction reduction, int keyColumns, Route route) {
    return worklist.define(
        input.as(new Definition.Keyed(input.role(), keyColumns, route, Optional.of(reduction))));
  }

  /** If so, even the largest group gets only one row from each slice of the input. */
  private boolean isAccumulated() {
    return worklist.accumulates(rows);
  }

  /** A recursion usually enters a view by its first column, and then needs no index of it. */
  private boolean isViewWithEvenFirstColumn() {
    return rows.role() instanceof Seal.Cached
        && groupColumns > 1
        && rows.clauses().stream().allMatch(this::spreadsByFirstColumn);
  }

  private boolean spreadsByFirstColumn(Clause clause) {
    List<Register> first = groupOf(clause).subList(0, 1);
    int partitions = worklist.context().partitions();
    for (Atom atom : clause.atoms()) {
      RelationStats stats = worklist.known(atom.relation()).orElseThrow();
      List<Integer> column = atom.only(first::contains).columns();
      if (stats.distinct(column) >= (double) RelationStats.KEYS_PER_PARTITION * partitions
          && stats.largestHubFraction(column.getFirst()) * partitions <= SHARES_OF_A_HUB) {
        return true;
      }
    }
    return false;
  }

  private boolean isLargeWithFewRepeats() {
    long largest = 0;
    for (Clause clause : rows.clauses()) {
      long read = worklist.largest(clause.relationsRead());
      if (worklist.estimate(clause).map(ClauseEstimate::rows).orElse(Double.POSITIVE_INFINITY)
          > 2.0 * read + 1) {
        return false;
      }
      largest = Math.max(largest, read);
    }
    return largest > worklist.context().thresholds().largeRows();
  }

  private boolean fitsWhole() {
    long few = worklist.context().thresholds().singlePhaseAggregateRows();
    return rows.clauses().stream()
        .allMatch(clause -> worklist.largest(clause.relationsRead()) <= few || isEven(clause));
  }

  /** Whether its largest relation, or one that is not far smaller, shows many groups and no hub. */
  private boolean isEven(Clause clause) {
    long largest = worklist.largest(clause.relationsRead());
    for (Atom atom : clause.atoms()) {
      List<Integer> columns = atom.only(groupOf(clause)::contains).columns();
      if (worklist
          .known(atom.relation())
          .filter(stats -> stats.rows() * 2 > largest && stats.spreadsEvenly(columns))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Splits only the large groups, if they are known: every part costs a row. */
  private Route routeOfParts() {
    Set<Long> hubs = new TreeSet<>();
    for (Clause clause : rows.clauses()) {
      List<Register> group = groupOf(clause);
      for (Atom atom : clause.atoms()) {
        if (!group.isEmpty() && atom.variables().containsAll(group)) {
          worklist
              .known(atom.relation())
              .ifPresent(stats -> hubs.addAll(stats.hubs(atom.columnsOf(group))));
        }
      }
    }
    return hubs.isEmpty()
        ? new Route.Hashed(rows.keyColumns())
        : new Route.Sliced(Lists.upTo(groupColumns), List.copyOf(hubs), rows.keyColumns());
  }

  private List<Register> groupOf(Clause clause) {
    return clause.head().variables().subList(0, groupColumns);
  }
}
