package org.accrete.runtime.output;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.memory.Reservation;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableImage;

/**
 * Sorts any number of rows. Those that do not fit in a share of the memory become packed runs,
 * which may spill, since they are only written and read in order.
 */
public final class ExternalSort implements AutoCloseable {
  private final RunSchema schema;
  private final RunContext context;
  private final List<TableImage> runs = new ArrayList<>();
  private final Reservation room;
  private RunSorter sorter;
  private int checkedRows;

  public ExternalSort(RunSchema schema, RunContext context) {
    this.schema = schema;
    this.context = context;
    room = context.memory().reserve();
    sorter = new RunSorter(schema, context);
  }

  /** The rows in order, for as long as this is open. */
  RowCursor of(RowCursor rows, RowMerge merge) {
    return of(List.of(rows), merge);
  }

  RowCursor of(List<RowCursor> sources, RowMerge merge) {
    sources.forEach(rows -> add(rows, merge));
    return sorted(merge);
  }

  /** The rows that have been added, in order, for as long as this is open. */
  public RowCursor sorted(RowMerge merge) {
    List<RowCursor> cursors = new ArrayList<>(List.of(sorter.sorted(RowMerge.ALL)));
    cursors.addAll(
        RunMerger.cursorsOf(runs.stream().map(run -> run.open(context.symbols())).toList()));
    return RunMerger.merge(cursors, schema, merge, context);
  }

  public void add(long[][] columns, int count, RowMerge merge) {
    if (sorter.size() >= checkedRows + context.limits().batchRows()) {
      flushIfLarge(merge);
    }
    sorter.add(columns, count);
  }

  private void add(RowCursor rows, RowMerge merge) {
    rows.drainTo((columns, count) -> add(columns, count, merge));
    room.resize(sorter.heldBytes());
  }

  private void flushIfLarge(RowMerge merge) {
    room.resize(sorter.heldBytes());
    // However small the share is, the runs must be few enough to merge at once.
    if ((room.isOverShare() && sorter.size() > (long) context.limits().batchRows() * runs.size())
        || sorter.size() >= context.limits().runRows() / 2) {
      runs.add(
          TableImage.ordered(
              sorter.sorted(merge),
              schema,
              new RunContext(context.memory().cold(), context.symbols(), context.limits())));
      sorter.close();
      sorter = new RunSorter(schema, context);
    }
    checkedRows = sorter.size();
  }

  @Override
  public void close() {
    sorter.close();
    room.close();
    runs.forEach(TableImage::close);
  }
}
