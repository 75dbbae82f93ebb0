package org.accrete.core.rows;

import java.util.List;

/**
 * How an output is sorted, and how many of a question's rows are kept.
 *
 * @param keys every column, so that no rows tie; none if the rows may be in any order
 * @param limit the relation has only so many first rows of each group
 * @param per the columns that say which group a row is in
 */
public record Ordering(List<SortKey> keys, long limit, List<Integer> per) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final Ordering NONE = new Ordering(List.of(), UNLIMITED, List.of());

  public boolean isSorted() {
    return !keys.isEmpty();
  }

  /** If so, new rows of what the relation reads can take rows out of it. */
  public boolean isLimited() {
    return limit != UNLIMITED;
  }
}
