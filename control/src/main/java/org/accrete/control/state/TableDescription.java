package org.accrete.control.state;

import org.accrete.core.plan.Table;

/** A finished table as the planner sees it. It goes with the {@link TableParts}. */
public record TableDescription(Table table) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DESCRIPTION, table.id());
  }
}
