package org.accrete.core.plan;

import java.util.List;

/**
 * A key that was seen to crowd one partition of a running stage. The figures are estimates, and no
 * answer depends on them or on the key's being a hub at all.
 *
 * @param relation the name of the {@link Store}
 * @param key the columns by which that is routed
 * @param rows merged into the store under this key
 * @param joined rows that probes of the store found under it
 */
public record Hub(String relation, List<Integer> key, long hash, long rows, long joined) {
  /** Bounds a query's reports and plans, and how often it can start a stage again. */
  public static final int MOST_IN_QUERY = 64;

  private static final long ENDLESS_ROWS = 1L << 44;

  /** Stands for some key that takes so much time or memory that the stage must be given up. */
  public static Hub tooSlow(String relation, List<Integer> key) {
    return new Hub(relation, key, 0, ENDLESS_ROWS, 0);
  }

  public boolean isTooSlow() {
    return rows == ENDLESS_ROWS;
  }

  public long work() {
    return rows + joined;
  }

  public boolean isSameKey(Hub other) {
    return hash == other.hash && isIn(other.relation, other.key);
  }

  public boolean isIn(String store, List<Integer> columns) {
    return relation.equals(store) && key.equals(columns);
  }
}
