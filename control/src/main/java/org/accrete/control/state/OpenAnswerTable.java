package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * A table to which the leader is adding files of small answers, archives or records as parts. Nodes
 * keep the files of such a table although no entry lists them yet.
 */
@Tag(70)
public record OpenAnswerTable(@Tag(1) long table) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.OPEN_ANSWER_TABLE, table);
  }
}
