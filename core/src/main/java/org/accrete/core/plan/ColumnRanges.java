package org.accrete.core.plan;

import java.util.Collections;
import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * Some ranges of the numbers in a column.
 *
 * @param bounds ascending: the first number of a range, the first after it, and so on
 */
public record ColumnRanges(@Tag(1) int column, @Tag(2) List<Long> bounds) {
  public boolean contains(long number) {
    int found = Collections.binarySearch(bounds, number);
    int boundsReached = found < 0 ? -1 - found : found + 1;
    return boundsReached % 2 == 1;
  }
}
