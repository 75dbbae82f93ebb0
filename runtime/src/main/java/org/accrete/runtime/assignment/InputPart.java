package org.accrete.runtime.assignment;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.core.table.Unread;

/**
 * A part that a stage reads in place. If another program writes to the file, facts that follow from
 * the damage may already have spread, and no rewind can take them back: the stage has to fail.
 */
public final class InputPart {
  public final MemorySegment bytes;
  private final PartStorage parts;
  private final Part part;
  private final Unread unread;
  private long revision;

  /** The message is for the analyst. */
  public static final class Overwritten extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Overwritten(Part part) {
      super(
          "a file of table "
              + part.table()
              + " was damaged while it was being read; run the query again");
    }
  }

  private InputPart(
      PartStorage parts, Part part, Unread unread, MemorySegment bytes, long revision) {
    this.unread = unread;
    this.parts = parts;
    this.part = part;
    this.bytes = bytes;
    this.revision = revision;
  }

  public static Optional<InputPart> open(PartStorage parts, Part part, Unread unread) {
    long revision = parts.revision(part);
    return parts
        .open(part, unread)
        .map(bytes -> new InputPart(parts, part, unread, bytes, revision));
  }

  public long table() {
    return part.table();
  }

  /** Cheap, unless the file has changed. */
  public void requireIntact() {
    long latest = parts.revision(part);
    if (latest != revision && Checksums.of(bytes, unread) != part.checksum()) {
      throw new Overwritten(part);
    }
    revision = latest;
  }
}
