package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.core.wire.Tag;

/**
 * Keeps the segments that a client is reading by their parts' names, though a {@link Rewrite}
 * replaces them. It does not keep those of a relation that is dropped.
 *
 * @param isUnconditional whether it keeps them even then. That is so once a rewrite has applied a
 *     relation's tombstones, after which nothing links the relation to its former segments.
 */
@Tag(81)
public record TablePin(
    @Tag(1) String name,
    @Tag(2) List<Long> tables,
    @Tag(3) long untilMillis,
    @Tag(4) boolean isUnconditional)
    implements CatalogueEntry {
  private static final String BACKUP = "backup";

  public TablePin(String name, List<Long> tables, long untilMillis) {
    this(name, tables, untilMillis, false);
  }

  public static String ofBackup(Caller caller, String requestId) {
    return RequestReceipt.name(BACKUP, caller, requestId);
  }

  /** Whose backup it is for. The readers of pages share their pins. */
  public Optional<String> analyst() {
    return name.startsWith(BACKUP + " ") ? Optional.of(name.split(" ", 3)[1]) : Optional.empty();
  }

  public TablePin unconditional() {
    return new TablePin(name, tables, untilMillis, true);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.PIN, name);
  }
}
