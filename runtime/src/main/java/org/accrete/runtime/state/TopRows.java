package org.accrete.runtime.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.SortKey;

/**
 * Holds the best rows of each group that one sender has seen, and drops the rest.
 *
 * <p>A row is dropped only for as many better rows of the relation as are wanted, so no answer has
 * it, whatever becomes of those. Forgetting them is therefore safe, and so is a replay. Once it has
 * no room for another group, it lets the rows of new groups through.
 */
public final class TopRows implements AutoCloseable {
  /** It starts afresh after refusing so many rows for each group, lest it miss a late hub. */
  private static final int REFUSALS_PER_GROUP = 64;

  private final List<Type> types;
  private final int groupColumns;
  private final SortKey[] order;
  private final int limit;
  private final int mostGroups;
  private final ScratchBuffers scratch;
  private final int[] found;
  private final int[] chosen;
  private final long[][] outgoing;
  private Groups groups;
  private int unsent;

  /** All that it forgets when it starts afresh. */
  private final class Groups {
    final Rows keys = new Rows(scratch.memory, groupColumns);
    final RowHashIndex index = new RowHashIndex(keys, groupColumns, scratch);
    final DenseGroups dense = new DenseGroups(groupColumns, found.length);

    /** Each row has one more value, which is 1 until it is sent. */
    final List<TreeSet<long[]>> best = new ArrayList<>();

    /** For each group, the greatest {@link #rank} that a wanted row can have. */
    long[] cutoffs = {};

    final BitSet changed = new BitSet();
    long refusals;

    void find(long[][] columns, int count) {
      if (dense.findAll(columns, count, found)) {
        return;
      } else if (keys.size() >= mostGroups) {
        index.find(columns, count, found);
      } else {
        index.findOrAdd(columns, count, found);
      }
      dense.remember(found, count);
      if (keys.size() > cutoffs.length) {
        cutoffs = Arrays.copyOf(cutoffs, 2 * keys.size());
      }
      while (best.size() < keys.size()) {
        cutoffs[best.size()] = Long.MAX_VALUE;
        best.add(new TreeSet<>(TopRows.this::compare));
      }
    }
  }

  /** It holds about {@code mostRows}, or one group's. */
  public TopRows(
      List<Type> types, Window.RunningTotal window, long mostRows, ScratchBuffers scratch) {
    this.types = types;
    this.scratch = scratch;
    groupColumns = window.groupColumns();
    order = window.order().toArray(SortKey[]::new);
    limit = Math.toIntExact(window.limit());
    if (limit < 1 || order.length < 1 || groupColumns + order.length + 1 != types.size()) {
      throw new IllegalArgumentException(window + " has no limit, or cannot tell rows apart");
    }
    mostGroups = Math.clamp(mostRows / (limit + 2), 1, Rows.MAX_ROWS);
    found = new int[scratch.vectorRows];
    chosen = new int[scratch.vectorRows];
    outgoing = new long[types.size()][scratch.vectorRows];
    groups = new Groups();
  }

  /** Takes at most a vector. The sink gets any rows that cannot be held, a vector at a time. */
  public void add(long[][] columns, int count, RowList.Sink sink) {
    if (groups.refusals > (long) REFUSALS_PER_GROUP * mostGroups) {
      drain(sink);
      close();
      groups = new Groups();
    }
    groups.find(columns, count);
    int refused = 0;
    long[] leading = columns[order[0].column()];
    Type type = types.get(order[0].column());
    long flipped = order[0].descending() ? -1 : 0;
    long[] cutoffs = groups.cutoffs;
    for (int row = 0; row < count; row++) {
      if (found[row] == RowHashIndex.ABSENT || found[row] >= mostGroups) {
        chosen[refused++] = row;
      } else if ((type.sortable(leading[row]) ^ flipped) <= cutoffs[found[row]]) {
        offer(found[row], columns, row);
      }
    }
    if (refused > 0) {
      groups.refusals += refused;
      SelectionVectors.gather(columns, chosen, refused, outgoing);
      sink.add(outgoing, refused);
    }
  }

  /** A row that comes again is sent again, since the first may be of a later generation. */
  private void offer(int group, long[][] columns, int at) {
    long[] row = new long[types.size() + 1];
    for (int column = 0; column < types.size(); column++) {
      row[column] = columns[column][at];
    }
    TreeSet<long[]> best = groups.best.get(group);
    if (best.size() == limit && compare(row, best.last()) > 0) {
      return;
    }
    markUnsent(best.add(row) ? row : requireNonNull(best.ceiling(row)), 1);
    groups.changed.set(group);
    if (best.size() > limit) {
      markUnsent(best.removeLast(), 0);
    }
    if (best.size() == limit && types.get(order[0].column()) != Type.SYMBOL) {
      groups.cutoffs[group] = rank(order[0], best.last());
    }
  }

  private void markUnsent(long[] row, int mark) {
    unsent += mark - (int) row[types.size()];
    row[types.size()] = mark;
  }

  private long rank(SortKey key, long[] row) {
    return types.get(key.column()).sortable(row[key.column()]) ^ (key.descending() ? -1 : 0);
  }

  private int compare(long[] left, long[] right) {
    for (SortKey key : order) {
      int column = key.column();
      if (left[column] == right[column]) {
        continue;
      } else if (types.get(column) != Type.SYMBOL) {
        return Long.compare(rank(key, left), rank(key, right));
      }
      int side = scratch.symbols.compare(left[column], right[column]);
      return key.descending() ? -side : side;
    }
    return 0;
  }

  /** How many rows {@link #drain} would give. */
  public int unsent() {
    return unsent;
  }

  /** Gives the rows that have come since the last call and are still among the best. */
  public void drain(RowList.Sink sink) {
    int count = 0;
    for (int group : groups.changed.stream().toArray()) {
      for (long[] row : groups.best.get(group)) {
        for (int column = 0; column < outgoing.length; column++) {
          outgoing[column][count] = row[column];
        }
        count += (int) row[types.size()];
        markUnsent(row, 0);
        if (count == found.length) {
          sink.add(outgoing, count);
          count = 0;
        }
      }
    }
    groups.changed.clear();
    if (count > 0) {
      sink.add(outgoing, count);
    }
  }

  @Override
  public void close() {
    groups.keys.close();
    groups.index.close();
  }
}
