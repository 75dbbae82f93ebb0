package org.accrete.compiler.planner.order;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;
import org.accrete.core.table.Statistics;

/**
 * Plans running totals over ordered groups of weighted rows. Small groups are sorted whole. Large
 * ones are cut into ranges, whose weights are added up first. That says where each range's total
 * starts, and so which ranges need be sent and sorted at all.
 */
final class OrderedGroups {
  private static final int FEWEST_RANGES = 1024;

  /** With a greater limit, a sender would have room for too few groups. */
  private static final int MOST_TOP_ROWS = 128;

  private final Helpers helpers;
  private final List<Clause> filters;
  private final int groupColumns;
  private final List<SortKey> order;
  private final Optional<Splitters> splitters;
  private final boolean isTopK;
  private final Reduction.Function weighing;

  /** The variables of the clauses that read only helpers. */
  final Variables variables = new Variables();

  final List<Register> group;

  private OrderedGroups(
      Helpers helpers,
      List<Clause> filters,
      Definition.RunningTotal total,
      Optional<Splitters> splitters,
      boolean isTopK) {
    this.isTopK = isTopK;
    this.helpers = helpers;
    this.filters = filters;
    this.splitters = splitters;
    groupColumns = total.columns();
    order = total.order();
    weighing =
        total.limit() == Ordering.UNLIMITED ? Reduction.Function.SUM : Reduction.Function.COUNT;
    group = variables.fresh(filters.getFirst().head().types().subList(0, groupColumns));
  }

  /** Empty while it must wait for a stage. All that the clauses read must be finished. */
  static Optional<OrderedGroups> of(
      List<Clause> clauses, Definition.RunningTotal total, Helpers helpers) {
    // The rows are read up to three times, so a join is done once beforehand.
    List<Clause> filters =
        clauses.stream().allMatch(Clause::isFilter)
            ? clauses
            : stored(clauses, helpers).orElse(List.of());
    Splitters splitters = new Splitters(total.columns(), total.order());
    if (filters.isEmpty() || !splitters.sample(filters, helpers)) {
      return Optional.empty();
    }
    int partitions = helpers.worklist().context().partitions();
    double mostWhole =
        total.limit() == Ordering.UNLIMITED ? 0.5 / partitions : 4.0 / ranges(helpers);
    return Optional.of(
        new OrderedGroups(
            helpers,
            filters,
            total,
            Optional.of(splitters).filter(each -> each.largestGroup() > mostWhole),
            false));
  }

  /**
   * For rows of weight 1, whose totals start from 0. If each partition may send a group's first
   * rows to one, they are found in a single pass.
   */
  static Optional<OrderedGroups> ofFirst(
      List<Clause> clauses, Definition.RunningTotal total, Helpers helpers) {
    PlanningContext context = helpers.worklist().context();
    long most = Math.min(MOST_TOP_ROWS, context.thresholds().largeRows() / context.partitions());
    return total.limit() > 0 && total.limit() <= most && !total.order().isEmpty()
        ? Optional.of(new OrderedGroups(helpers, clauses, total, Optional.empty(), true))
        : of(clauses, total, helpers);
  }

  private static Optional<List<Clause>> stored(List<Clause> clauses, Helpers helpers) {
    String rows = helpers.set("rows", clauses);
    return helpers
        .worklist()
        .need(rows)
        .map(_ -> List.of(Clause.copying("", rows, clauses.getFirst().head().types())));
  }

  private static int ranges(Helpers helpers) {
    return Math.clamp(
        (long) RelationStats.KEYS_PER_PARTITION * helpers.worklist().context().partitions(),
        FEWEST_RANGES,
        Statistics.SAMPLE_ROWS);
  }

  /** Binds a {@link #group}'s total weight. */
  Goal size(Register size) {
    String sizes;
    if (splitters.isEmpty()) {
      sizes = helpers.reduced("sizes", filters, groupColumns, weighing);
    } else {
      Register range = number();
      Register weight = number();
      Clause parts =
          Helpers.clause(
              variables,
              Lists.concat(group, List.of(range, weight)),
              Helpers.match(histogram(), group, range, weight));
      sizes = helpers.reduced("sizes", List.of(parts), groupColumns, Reduction.Function.SUM);
    }
    return Helpers.match(sizes, group, size);
  }

  /**
   * The rows whose running total is from 0 to short of a limit.
   *
   * @param name of a relation that has some further columns after the group's
   */
  record Totals(String name, List<Register> group, int furtherColumns) {
    /** The rest are the row's other columns, with its total in the place of its weight. */
    Goal match(List<Register> rest) {
      List<Integer> columns =
          Lists.upTo(group.size() + rest.size()).stream()
              .map(column -> column < group.size() ? column : column + furtherColumns)
              .toList();
      return new Goal.Match(new Atom(name, columns, Lists.concat(group, rest)));
    }
  }

  /** Each group's total starts from the origin, which the goals define for a {@link #group}. */
  Totals totals(List<Goal> goals, Expression origin, long limit) {
    Register start = number();
    List<Clause> rows;
    if (splitters.isPresent()) {
      String starts = startsOfRanges(goals, origin, limit);
      rows =
          withColumn(
              inRanges(filters),
              groupColumns + 1,
              (row, added) -> Helpers.match(starts, row.subList(0, groupColumns + 1), added));
    } else if (goals.isEmpty()) {
      rows = withColumn(filters, groupColumns, (_, added) -> new Goal.Define(added, origin));
    } else {
      Goal[] body = Lists.plus(goals, new Goal.Define(start, origin)).toArray(Goal[]::new);
      String starts =
          helpers.set("starts", List.of(Helpers.clause(variables, Lists.plus(group, start), body)));
      rows =
          withColumn(
              filters,
              groupColumns,
              (row, added) -> Helpers.match(starts, row.subList(0, groupColumns), added));
    }
    int further = splitters.isPresent() ? 2 : 1;
    List<SortKey> moved =
        order.stream().map(key -> new SortKey(key.column() + further, key.descending())).toList();
    return new Totals(
        helpers.windowed(
            "order", rows, new Window.RunningTotal(groupColumns + further, moved, limit, isTopK)),
        group,
        further);
  }

  /**
   * A relation of group, range and the total at its start, for the ranges that have wanted rows.
   */
  private String startsOfRanges(List<Goal> goals, Expression origin, long limit) {
    Register first = number();
    Register range = number();
    Register weight = number();
    Register start = number();
    List<List<Goal>> bodies = new ArrayList<>();
    bodies.add(List.of(Helpers.match(histogram(), group, range, weight)));
    if (!weightless().isEmpty()) {
      List<Clause> places =
          inRanges(weightless()).stream()
              .map(each -> each.deriving("", each.head().at(Lists.upTo(groupColumns + 1))))
              .toList();
      bodies.add(
          List.of(
              Helpers.match(helpers.set("ranges", places), group, range),
              new Goal.Absent(Atom.of(histogram(), Lists.plus(group, range))),
              new Goal.Define(weight, Expressions.number(0))));
    }
    List<Register> head = Lists.concat(group, List.of(first, range, weight, weight));
    List<Goal> starting = Lists.plus(goals, new Goal.Define(first, origin));
    String offsets =
        helpers.windowed(
            "offsets",
            bodies.stream()
                .map(body ->
                    Helpers.clause(
                        variables, head, Lists.concat(starting, body).toArray(Goal[]::new)))
                .toList(),
            new Window.RunningTotal(
                groupColumns + 1, SortKey.ascending(List.of(groupColumns + 1)), limit, false));
    return helpers.set(
        "starts",
        List.of(
            Helpers.clause(
                variables,
                Lists.concat(group, List.of(range, start)),
                Helpers.match(offsets, group, first, range, weight, start))));
  }

  private String histogram() {
    return helpers.reduced(
        "histogram", inRanges(Lists.without(filters, weightless())), groupColumns + 1, weighing);
  }

  /**
   * The clauses whose rows weigh nothing, unless all do. Without them, the others can often be
   * added up where they lie.
   */
  private List<Clause> weightless() {
    List<Clause> found =
        filters.stream()
            .filter(each ->
                each.body()
                    .contains(
                        new Goal.Define(each.head().variables().getLast(), Expressions.number(0))))
            .toList();
    return found.size() < filters.size() ? found : List.of();
  }

  private List<Clause> inRanges(List<Clause> clauses) {
    return withColumn(
        clauses,
        groupColumns,
        (row, added) ->
            new Goal.Define(
                added, splitters.orElseThrow().rangeOf(row, ranges(helpers), (range, _) -> range)));
  }

  /** Puts a number into each head, with a goal that binds it, given the head as it was. */
  static List<Clause> withColumn(
      List<Clause> clauses, int column, BiFunction<List<Register>, Register, Goal> binding) {
    List<Clause> widened = new ArrayList<>();
    for (Clause clause : clauses) {
      List<Register> head = new ArrayList<>(clause.head().variables());
      head.add(column, clause.variables().fresh(Type.NUMBER));
      widened.add(
          clause.with(
              Atom.of("", head),
              Lists.plus(
                  clause.body(), binding.apply(clause.head().variables(), head.get(column)))));
    }
    return widened;
  }

  private Register number() {
    return variables.fresh(Type.NUMBER);
  }
}
