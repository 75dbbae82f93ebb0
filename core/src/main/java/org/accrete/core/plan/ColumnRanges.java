package org.accrete.core.plan;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.Type;
import org.accrete.core.wire.Tag;

/**
 * Some ranges of the numbers in a column.
 *
 * @param bounds ascending: the first number of a range, the first after it, and so on
 */
public record ColumnRanges(@Tag(1) int column, @Tag(2) List<Long> bounds) {
  /**
   * Keeps the rows that are in none of the ranges. Each column is in the register of its number.
   */
  public Step.Filter excluding() {
    return new Step.Filter(
        new Expression.RangeOf(
            List.of(new Expression.Register(column, Type.NUMBER)),
            bounds.stream().map(List::of).toList(),
            LongStream.rangeClosed(0, bounds.size()).map(range -> 1 - range % 2).boxed().toList()));
  }
}
