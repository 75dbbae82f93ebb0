package org.accrete.runtime.assignment;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;

/**
 * A part that a stage reads in place. If a block changes after the stage has verified it, facts
 * that follow from the damage may already have spread, and no rewind can take them back.
 */
public final class InputPart {
  public final MemorySegment bytes;
  final TableFile file;
  private final PartStorage parts;
  private final Part part;
  private long revision;

  /** The stage must start again. */
  public static final class Overwritten extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Overwritten(Part part) {
      super("a file of table " + part.table() + " was damaged while it was being read");
    }
  }

  private InputPart(PartStorage parts, Part part, MemorySegment bytes, SymbolDictionary symbols) {
    this.parts = parts;
    this.part = part;
    this.bytes = bytes;
    revision = parts.revision(part);
    file = TableFile.open(part, bytes, symbols);
  }

  static Optional<InputPart> open(PartStorage parts, Part part, SymbolDictionary symbols) {
    return parts.open(part).map(bytes -> new InputPart(parts, part, bytes, symbols));
  }

  public long table() {
    return part.table();
  }

  /** Must pass before anything that was derived from the part is committed. */
  void requireIntact() {
    if (!file.recheck()) {
      parts.suspect(part);
      throw new Overwritten(part);
    }
  }

  /** Notices at once, and cheaply, if another program has written to the file. */
  void requireIntactIfWritten() {
    long latest = parts.revision(part);
    if (latest != revision) {
      requireIntact();
      revision = latest;
    }
  }
}
