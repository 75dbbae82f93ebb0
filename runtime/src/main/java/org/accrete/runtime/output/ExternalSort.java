package org.accrete.runtime.output;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.memory.Reservation;
import org.accrete.core.table.HashRange;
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
final class ExternalSort implements AutoCloseable {
  private final RunSchema schema;
  private final RunContext context;
  private final List<TableImage> runs = new ArrayList<>();
  private final Reservation room;
  private RunSorter sorter;

  ExternalSort(RunSchema schema, RunContext context) {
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
    List<RowCursor> cursors = new ArrayList<>(List.of(sorter.sorted(RowMerge.ALL)));
    runs.forEach(run -> cursors.add(run.open(context.symbols()).cursor(HashRange.ALL)));
    return RunMerger.merge(cursors, schema, merge, context);
  }

  private void add(RowCursor rows, RowMerge merge) {
    int step = context.limits().batchRows();
    for (boolean more = true; more; ) {
      long before = sorter.size();
      rows.drainTo(sorter, step);
      more = sorter.size() - before == step;
      room.resize(sorter.bytes());
      // However small the share is, the runs must be few enough to merge at once.
      if (more && room.isOverShare() && sorter.size() > (long) step * runs.size()) {
        runs.add(
            TableImage.ordered(
                sorter.sorted(merge),
                schema,
                new RunContext(context.memory().cold(), context.symbols(), context.limits())));
        sorter.close();
        sorter = new RunSorter(schema, context);
      }
    }
  }

  @Override
  public void close() {
    sorter.close();
    room.close();
    runs.forEach(TableImage::close);
  }
}
