package org.accrete.runtime.components;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Source;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.BinarySearch;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.state.FactSource;

/**
 * One partition's rows of a {@link Source.Cells}. It has readers of its own, so any one thread may
 * use it.
 */
public final class CellScan implements FactSource {
  private final RunList cells;
  private final Optional<RunList> index;
  private final Supplier<Optional<CellComponents>> components;
  private final Optional<Labels> labels;
  private final int keyWidth;
  private final long size;

  private final long[] values = new long[RowList.BLOCK_ROWS];
  private final int[] ordinals = new int[RowList.BLOCK_ROWS];

  /**
   * The caller must hold the {@code broadcast} tables for as long as it reads. They must be ready
   * by the first read, or at once if they have labels.
   */
  public CellScan(
      Source.Cells source, Function<Long, List<TableFile>> inputs, BroadcastTables broadcast) {
    cells = RunList.of(inputs.apply(source.table())).reopen();
    index = source.index().map(table -> RunList.of(inputs.apply(table)).reopen());
    components = () -> source.relabelling().map(broadcast::components);
    labels =
        source
            .labelsOfCells()
            .<Labels>map(table -> new CellLabels(RunList.of(inputs.apply(table)).reopen()))
            .or(() -> source.relabelling().flatMap(broadcast::labels));
    keyWidth = source.bindings().size() - 1;

    size = cells.rows();
    if (size > 0) {
      index.ifPresent(this::requireSameOrdinals);
    }
  }

  /**
   * The last row has its key as well as its ordinal, which any other index would hardly give it.
   */
  private void requireSameOrdinals(RunList keys) {
    long[][] stored = new long[keyWidth + 1][1];
    long[][] restored = new long[keyWidth + 1][1];
    TableFile file = cells.runs().getLast();
    for (int column = 0; column < keyWidth; column++) {
      file.read(column, file.rows() - 1, 1, stored[column]);
    }
    readKeys(file, keys, file.rows() - 1, 1, restored);
    if (!Arrays.deepEquals(stored, restored)) {
      throw new IllegalStateException("the cells were sealed beside another index");
    }
  }

  @Override
  public long size() {
    return size;
  }

  /** Gives no labels, since a row without one would leave a gap. */
  @Override
  public int read(long from, int limit, long[][] columns) {
    int run = 0;
    long first = from;
    for (; first >= cells.runs().get(run).rows(); run++) {
      first -= cells.runs().get(run).rows();
    }
    TableFile file = cells.runs().get(run);
    int count = Math.min(Math.min(limit, values.length), file.rows() - (int) first);
    for (int column = index.isPresent() ? keyWidth : 0; column <= keyWidth; column++) {
      file.read(column, (int) first, count, columns[column]);
    }
    if (index.isPresent()) {
      readKeys(file, index.get(), (int) first, count, columns);
    }
    components.get().ifPresent(each -> each.replace(columns[keyWidth], count, ordinals));
    return count;
  }

  /** The rows whose keys the index lacks come first. */
  private void readKeys(TableFile file, RunList keys, int first, int count, long[][] columns) {
    file.read(keyWidth + 1, first, count, values);
    int unindexed = 0;
    while (unindexed < count && values[unindexed] < 0) {
      unindexed++;
    }
    int indexed = count - unindexed;
    for (int i = 0; i < indexed; i++) {
      ordinals[i] = (int) values[unindexed + i];
    }
    for (int column = 0; column < keyWidth; column++) {
      if (unindexed > 0) {
        file.read(column, first, unindexed, columns[column]);
      }
      if (indexed > 0) {
        keys.readKey(column, ordinals, indexed, values);
        System.arraycopy(values, 0, columns[column], unindexed, indexed);
      }
    }
  }

  /**
   * The rows after so many are in the order of the key of their table, or of the index beside it.
   */
  public long rowsOutOfOrder() {
    if (index.isEmpty() || size() == 0) {
      return 0;
    } else if (index.get().runs().size() > 1) {
      return size();
    }
    TableFile file = cells.runs().getFirst();
    return BinarySearch.first(
        0, file.rows(), row -> file.read(row, 1).columns()[keyWidth + 1][0] >= 0);
  }

  /** Gives all the rows with their labels, in an order in which those mostly repeat. */
  public void drainByLabel(RunContext context, RowList.Sink sink) {
    if (labels.orElse(null) instanceof ComponentLabels broadcast) {
      try (RowsByLabel rows = new RowsByLabel(broadcast, keyWidth, size, context)) {
        rows.label(cursor(0, size, Optional.empty()), sink);
      }
    } else {
      cursor(0, size).drainTo(sink);
    }
  }

  /** The memory that {@link #drainByLabel} takes. */
  public long bytesToDrainByLabel(RunContext context) {
    return labels.orElse(null) instanceof ComponentLabels broadcast
        ? RowsByLabel.bytesFor(broadcast, keyWidth, size, context)
        : 0;
  }

  /** The rows between two positions, with their labels if the source has any. */
  public RowCursor cursor(long from, long to) {
    return cursor(from, to, labels);
  }

  private RowCursor cursor(long from, long to, Optional<Labels> given) {
    long[][] block = new long[keyWidth + 1][values.length];
    int[] chosen = new int[values.length];
    return new RowCursor() {
      private long next = from;

      @Override
      public int width() {
        return block.length;
      }

      @Override
      public long remaining() {
        return to - next;
      }

      @Override
      public int read(long[][] into, int at, int limit) {
        int kept = 0;
        while (kept == 0 && next < to) {
          Cancellation.check();
          int count = CellScan.this.read(next, (int) Math.min(limit, remaining()), block);
          next += count;
          kept = given.isEmpty() ? count : given.get().replace(block, count, ordinals, chosen);
        }
        for (int column = 0; column < block.length; column++) {
          System.arraycopy(block[column], 0, into[column], at, kept);
        }
        return kept;
      }
    };
  }
}
