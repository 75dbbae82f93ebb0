package org.accrete.control.state;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.wire.Tag;

/** Entries to put and keys to remove. No key occurs twice. */
public record CatalogueEdits(@Tag(1) List<CatalogueEntry> puts, @Tag(2) List<EntryKey> removals) {
  public static final CatalogueEdits NONE = new CatalogueEdits(List.of(), List.of());

  /** Those that workers are told. */
  public CatalogueEdits shared() {
    return new CatalogueEdits(
        puts.stream().filter(entry -> entry.key().kind().shared()).toList(),
        removals.stream().filter(key -> key.kind().shared()).toList());
  }

  /** Whether these change what clients are told is saved: a data set, a limit or a revocation. */
  public boolean savesAnything() {
    return Stream.concat(puts.stream().map(CatalogueEntry::key), removals.stream())
        .anyMatch(key -> key.kind() == EntryKind.DATASET || key.kind() == EntryKind.POLICY);
  }

  public boolean isEmpty() {
    return puts.isEmpty() && removals.isEmpty();
  }
}
