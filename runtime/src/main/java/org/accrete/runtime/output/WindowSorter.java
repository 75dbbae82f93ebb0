package org.accrete.runtime.output;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.SortKey;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.jspecify.annotations.Nullable;

/**
 * Puts rows in a {@link Window}'s order. Runs are sorted only upwards, from left to right, and with
 * symbols by their hashes. So each of the order's columns is encoded as a number that sorts as it
 * should, and is moved up to the group's columns, for as long as the sort takes.
 */
public final class WindowSorter implements AutoCloseable {
  private final List<Type> types;
  private final Window window;
  private final RunContext context;

  /** For each column that is sorted, the one that it comes from. */
  private final List<Integer> columns;

  private final AlphabeticalRanks ranks;
  private final ExternalSort sort;
  private @Nullable TableImage copy;

  public WindowSorter(List<Type> types, Window window, RunContext context) {
    this.types = types;
    this.window = window;
    this.context = context;
    List<Integer> group = IntStream.range(0, window.groupColumns()).boxed().toList();
    List<Integer> ordered = window.order().stream().map(SortKey::column).toList();
    columns =
        Stream.of(group, ordered, IntStream.range(0, types.size()).boxed().toList())
            .flatMap(List::stream)
            .distinct()
            .toList();
    List<Type> encoded =
        columns.stream()
            .map(column -> ordered.contains(column) ? Type.NUMBER : types.get(column))
            .toList();
    ranks = new AlphabeticalRanks(context);
    sort = new ExternalSort(new RunSchema(encoded, group), context);
  }

  /** As {@link #sorted}, for the rows of a run whose key is the window's group. */
  RowCursor reordered(RowCursor run) {
    boolean isInOrder =
        columns.equals(columns.stream().sorted().toList())
            && symbolColumns().isEmpty()
            && window.order().stream().noneMatch(SortKey::descending);
    return isInOrder ? run : sorted(run);
  }

  /** The rows in order, for as long as this is open. */
  public RowCursor sorted(RowCursor rows) {
    RowCursor source = rows;
    if (!symbolColumns().isEmpty()) {
      copy = TableImage.unordered(rows, types, context);
      TableFile file = copy.open(context.symbols());
      ranks.number(file.cursor(HashRange.ALL), symbolColumns());
      source = file.cursor(HashRange.ALL);
    }
    return new Recoded(sort.of(new Recoded(source, true), RowMerge.ALL), false);
  }

  private List<Integer> symbolColumns() {
    return window.order().stream()
        .map(SortKey::column)
        .filter(column -> types.get(column) == Type.SYMBOL)
        .toList();
  }

  /** Rows on their way into the sort, or out of it. */
  private final class Recoded implements RowCursor {
    private final RowCursor source;
    private final boolean encodes;

    Recoded(RowCursor source, boolean encodes) {
      this.source = source;
      this.encodes = encodes;
    }

    @Override
    public int width() {
      return source.width();
    }

    @Override
    public long remaining() {
      return source.remaining();
    }

    @Override
    public int read(long[][] into, int at, int limit) {
      long[][] moved = new long[columns.size()][];
      Arrays.setAll(moved, column -> into[encodes ? columns.indexOf(column) : columns.get(column)]);
      int count = source.read(moved, at, limit);
      for (SortKey key : window.order()) {
        recode(key, (encodes ? moved : into)[key.column()], at, at + count);
      }
      return count;
    }

    private void recode(SortKey key, long[] values, int from, int to) {
      Type type = types.get(key.column());
      long flipped = key.descending() ? -1 : 0;
      for (int row = from; row < to; row++) {
        long value = encodes ? values[row] : values[row] ^ flipped;
        if (type != Type.SYMBOL) {
          value = type.sortable(value);
        } else {
          value = encodes ? ranks.rankOf(value) : ranks.symbolOf(value);
        }
        values[row] = encodes ? value ^ flipped : value;
      }
    }
  }

  @Override
  public void close() {
    sort.close();
    ranks.close();
    if (copy != null) {
      copy.close();
    }
  }
}
