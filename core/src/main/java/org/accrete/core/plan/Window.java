package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.rows.SortKey;

/**
 * What a {@link Seal} makes of a partition's distinct rows once they are in order. The columns keep
 * their types, but the table has no key. Rows that tie are ordered in some way that is the same on
 * every node.
 */
public sealed interface Window {
  /** How many leading columns say which group a row is in. Each group is ordered by itself. */
  int groupColumns();

  List<SortKey> order();

  /** Keeps the rows as they are, in this order. */
  record Sort(List<SortKey> order) implements Window {
    @Override
    public int groupColumns() {
      return 0;
    }
  }

  /**
   * Replaces a row's last column, its weight, by the total weight of the rows before it. The total
   * starts from the group's last column, so a large group can be cut into several.
   *
   * @param limit a row is kept only if its total is less, and is either at least 0 or is raised
   *     above 0 by the row's own weight
   * @param isTopK totals start from 0, every weight is 1, and the order names all other columns. A
   *     sender may then drop any row once it has seen {@code limit} better ones of its group.
   */
  record RunningTotal(int groupColumns, List<SortKey> order, long limit, boolean isTopK)
      implements Window {}
}
