package org.accrete.control.state;

import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** A durable part of an open load. Its ordinal is the client's block number. */
public record LoadedBlock(Part part, Statistics statistics) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.BLOCK, part.table(), Integer.toString(part.ordinal()));
  }
}
