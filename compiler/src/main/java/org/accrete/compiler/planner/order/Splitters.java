package org.accrete.compiler.planner.order;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.rows.SortKey;
import org.accrete.core.table.Statistics;

/**
 * Cuts rows into ranges of about equal size, by a sample. Rows are ordered by their group's hash
 * and then by their sort keys, so a small group lies in one range and a large one in many.
 */
final class Splitters {
  /** Further keys seldom decide a row's range. */
  private static final int MOST_KEYS = 3;

  /** The planner sees only a sixteenth of a small table. */
  private static final int DRAWN_ROWS = 16 * Statistics.SAMPLE_ROWS;

  private final int groupColumns;
  private final List<SortKey> order;

  /** The sampled rows' prefixes, ascending. */
  private List<long[]> sample = List.of();

  /** Of one range for all rows. */
  Splitters(int groupColumns, List<SortKey> order) {
    this.groupColumns = groupColumns;
    this.order = order;
  }

  /**
   * Takes a sample of what the clauses derive, unless that is little. Says false while it must wait
   * for a stage.
   */
  boolean sample(List<Clause> filters, Helpers helpers) {
    Worklist worklist = helpers.worklist();
    long few = worklist.context().thresholds().singlePhaseAggregateRows();
    long rows = filters.stream().mapToLong(each -> worklist.largest(each.relationsRead())).sum();
    if (rows <= few || order.isEmpty()) {
      return true;
    }
    long stride = Math.max(1, Long.highestOneBit(rows / DRAWN_ROWS));
    Optional<RelationStats> sampled =
        worklist.need(
            helpers.set("sample", filters.stream().map(each -> sampling(each, stride)).toList()));
    sample =
        sampled.filter(stats -> stats.rows() * stride > few).stream()
            .flatMap(stats -> stats.rowSources().stream())
            .flatMap(source -> source.sample(Statistics.SAMPLE_ROWS).stream())
            .map(LongBuffer::wrap)
            .distinct()
            .map(row -> Arrays.copyOf(row.array(), row.capacity() - 1))
            .sorted(Arrays::compare)
            .toList();
    return sampled.isPresent();
  }

  /** The row's hash keeps rows with equal prefixes apart, so that each counts. */
  private Clause sampling(Clause filter, long stride) {
    List<Expression> row = List.copyOf(filter.head().variables());
    List<Goal> body = new ArrayList<>(Lists.plus(filter.body(), Goal.oneIn(stride, row)));
    List<Register> head = new ArrayList<>();
    for (Expression value :
        Lists.plus(prefixes(filter.head().variables()), new Expression.Hash(row))) {
      head.add(filter.variables().fresh(Type.NUMBER));
      body.add(new Goal.Define(head.getLast(), value));
    }
    return filter.with(Atom.of("", head), body);
  }

  /** The share of the rows that the largest group has, or 0 if they are few. */
  double largestGroup() {
    return sample.stream()
        .collect(
            Collectors.groupingBy(row -> groupColumns == 0 ? 0 : row[0], Collectors.counting()))
        .values()
        .stream()
        .mapToDouble(count -> (double) count / sample.size())
        .max()
        .orElse(0);
  }

  /** The label of a row's range, among at most so many. Labels are asked for by range and count. */
  Expression rangeOf(List<Register> row, int mostRanges, LongBinaryOperator label) {
    int ranges = Math.clamp(sample.size(), 1, mostRanges);
    List<long[]> chosen =
        IntStream.range(1, ranges)
            .mapToObj(range -> sample.get(range * sample.size() / ranges))
            .toList();
    List<Expression> prefixes = prefixes(row);
    int width = 1;
    while (cut(chosen, width).size() < cut(chosen, prefixes.size()).size()) {
      width++;
    }
    List<List<Long>> splitters = cut(chosen, width);
    long count = splitters.size() + 1L;
    return new Expression.RangeOf(
        prefixes.subList(0, width),
        splitters,
        LongStream.range(0, count).map(range -> label.applyAsLong(range, count)).boxed().toList());
  }

  private static List<List<Long>> cut(List<long[]> rows, int width) {
    return rows.stream()
        .map(row -> Arrays.stream(row, 0, width).boxed().toList())
        .distinct()
        .toList();
  }

  /** Different symbols may share a prefix, so no key after one can be looked at. */
  private List<Expression> prefixes(List<Register> row) {
    List<Expression> prefixes = new ArrayList<>();
    if (groupColumns > 0) {
      prefixes.add(new Expression.Hash(List.copyOf(row.subList(0, groupColumns))));
    }
    for (SortKey key : order.subList(0, Math.min(order.size(), MOST_KEYS))) {
      Register value = row.get(key.column());
      Expression prefix =
          new Expression.Apply(ScalarOperator.SORT_PREFIX, List.of(value), Type.NUMBER);
      prefixes.add(
          key.descending()
              ? new Expression.Apply(ScalarOperator.BIT_NOT, List.of(prefix), Type.NUMBER)
              : prefix);
      if (value.type() == Type.SYMBOL) {
        break;
      }
    }
    return prefixes;
  }
}
