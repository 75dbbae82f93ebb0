package org.accrete.control.state;

import java.util.List;
import org.accrete.core.plan.Table;
import org.accrete.core.wire.Footprint;
import org.accrete.core.wire.Tag;

/** A finished table as the planner sees it. It goes with the {@link TableParts}. */
@Tag(9)
public record TableDescription(@Tag(1) Table table) implements CatalogueEntry {
  @Override
  public long heapBytes() {
    return Footprint.of(List.of(table.types(), table.route(), table.key(), table.derivation()))
        + table.statistics().heapBytes();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DESCRIPTION, table.id());
  }
}
