package org.accrete.compiler.planner.stage;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;

/**
 * Plans a count or a sum so that its rows are reduced where they are made. That takes one index
 * from which every clause can run without an exchange, and whose key is among the columns that tell
 * the rows apart: see {@link Step.Accumulate}.
 */
public final class PartialAggregation {
  /** The sums of so many groups stay in the processor's cache. */
  private static final int CACHED_GROUPS = 1 << 16;

  /** A partial sum costs about as much to make and send as so many of its terms. */
  private static final int ROWS_OF_A_SUM = 3;

  /** An index that is scanned, and the columns of the head that get its key. */
  private record Start(String index, long table, List<Integer> keyInHead) {}

  private PartialAggregation() {}

  /** Whether an aggregate of these rows is planned in this way. */
  public static boolean applies(
      Definition rows, AccessPathEnumerator accessPaths, PlanningContext context) {
    return plan(rows, accessPaths, context).isPresent();
  }

  /**
   * Whether an index is best built by removing its repeats in the same way. If each row comes very
   * often, the senders' caches remove them more cheaply.
   */
  static boolean removesRepeatsOf(Index index) {
    double repeats = (double) index.stats().rows() / index.rows();
    return repeats > AccessPathEnumerator.MANY_REPEATS
        && repeats < index.rows()
        && index.table().route() instanceof Route.Hashed
        && index.ownRowSources().size() == 1
        && index.ownRowSources().getFirst() instanceof RelationSource.OfTable source
        && isRoutedByKey(source.table());
  }

  /** A plan for each clause, unless there is none or sending every row would cost less. */
  static Optional<List<PartialPlan>> plan(
      Definition rows, AccessPathEnumerator accessPaths, PlanningContext context) {
    long few = context.thresholds().singlePhaseAggregateRows();
    String store = StageBuilder.displayName(rows.name());
    // The rows of one key cannot be saved half way, so a stage that met a hub was given up.
    if (rows.clauses().isEmpty()
        || accessPaths.growingRows() <= few
        || sumsScatteredGroups(rows, accessPaths, context.partitions())
        || context.hubs().stream().anyMatch(hub -> hub.relation().equals(store))) {
      return Optional.empty();
    }
    List<Map<Start, PartialPlan>> options =
        rows.clauses().stream().map(clause -> localPlans(clause, accessPaths, few)).toList();
    return options.getFirst().keySet().stream()
        .filter(start -> options.stream().allMatch(plans -> plans.containsKey(start)))
        .map(start ->
            options.stream().map(plans -> Objects.requireNonNull(plans.get(start))).toList())
        .min(Comparator.comparingDouble(PartialAggregation::cost))
        .filter(plans -> cost(plans) <= costOfSendingRows(rows, accessPaths));
  }

  /**
   * A partition then has too few of a group's terms to pay for the several rows of an exact sum.
   */
  private static boolean sumsScatteredGroups(
      Definition rows, AccessPathEnumerator accessPaths, int partitions) {
    if (!(rows.form() instanceof Definition.Keyed keyed)
        || keyed
            .reduction()
            .filter(each ->
                each.function() != Reduction.Function.COUNT
                    && each.groupColumns() == keyed.keyColumns())
            .isEmpty()) {
      return false;
    }
    return rows.clauses().stream()
        .allMatch(clause -> {
          List<Register> group = clause.head().variables().subList(0, keyed.keyColumns());
          return Lists.ofKind(Goal.Match.class, clause.body()).stream()
              .map(Goal.Match::atom)
              .anyMatch(atom -> {
                RelationStats stats = accessPaths.statsOf(atom);
                List<Integer> columns = atom.only(group::contains).columns();
                return stats.distinct(columns) > CACHED_GROUPS
                    && stats.storedKey().filter(key -> !columns.containsAll(key)).isPresent()
                    && termsOfGroup(stats, columns, accessPaths.estimate(clause))
                        < ROWS_OF_A_SUM * partitions;
              });
        });
  }

  private static double termsOfGroup(
      RelationStats stats, List<Integer> columns, ClauseEstimate terms) {
    double share =
        Math.max(
            1 / stats.distinct(columns), stats.typicalGroupSize(columns) / (double) stats.rows());
    return share * terms.rows();
  }

  private static Map<Start, PartialPlan> localPlans(
      Clause clause, AccessPathEnumerator accessPaths, long few) {
    List<Register> head = clause.head().variables();
    Map<Start, PartialPlan> plans = new LinkedHashMap<>();
    for (PartialPlan scan : accessPaths.scans(clause)) {
      List<Register> key = scan.runs();
      if (key.isEmpty() || !head.containsAll(key)) {
        continue;
      }
      Index index = scan.indexes().getFirst();
      if (index.stats().rows() <= few || !isRoutedByKey(index.table())) {
        continue;
      }
      PartialPlan plan = JoinOrder.cheapest(List.of(scan), accessPaths);
      if (plan.comesInRunsOf(key) && plan.cuts().isEmpty()) {
        plans.merge(
            new Start(index.name(), index.table().id(), Lists.positions(head, key)),
            plan,
            (old, rival) -> rival.estimate().cost() < old.estimate().cost() ? rival : old);
      }
    }
    return plans;
  }

  /** A partition is then a range of the key's hashes, which can be cut into slices. */
  private static boolean isRoutedByKey(Table table) {
    return !table.key().isEmpty() && table.route().equals(new Route.Hashed(table.key()));
  }

  private static double cost(List<PartialPlan> plans) {
    return plans.stream().mapToDouble(plan -> plan.estimate().cost()).sum();
  }

  private static double costOfSendingRows(Definition rows, AccessPathEnumerator accessPaths) {
    return rows.clauses().stream()
        .map(clause -> accessPaths.best(clause).estimate())
        .mapToDouble(best -> best.totalCost() + best.rows() * AccessPathEnumerator.BUILD_COST)
        .sum();
  }
}
