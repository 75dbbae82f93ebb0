package org.accrete.verification.simulator.promises;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.TableParts;
import org.accrete.core.wire.StoredCodec;

/**
 * No entry of the log lists a part that nodes were free to delete just before. Whether a node does
 * delete it depends on when it sweeps, so a reader would seldom notice.
 */
final class DeadPartsStayDead implements Promise {
  private final Supplier<List<byte[]>> log;

  DeadPartsStayDead(Supplier<List<byte[]>> log) {
    this.log = log;
  }

  @Override
  public void check(Observation observation) {
    if (!(observation instanceof Observation.Emptied)) {
      return;
    }
    Catalogue state = new Catalogue();
    long version = 0;
    for (byte[] bytes : log.get()) {
      LogEntry entry = StoredCodec.decode(LogEntry.class, bytes);
      if (entry.version() == version + 1 && entry.pieces().isEmpty()) {
        version++;
        entry.edits().puts().forEach(put -> requireAlive(put, state));
        state.apply(entry.edits());
      }
    }
  }

  private void requireAlive(CatalogueEntry put, Catalogue before) {
    if (put instanceof TableParts table
        && table.table() < before.counters().nextTable()
        && !before.openTables().contains(table.table())) {
      require(
          Set.copyOf(before.hasTable(table.table()) ? before.parts(table.table()) : List.of())
              .containsAll(table.parts()),
          () -> "table " + table.table() + " gained a part while it was not open");
    }
  }
}
