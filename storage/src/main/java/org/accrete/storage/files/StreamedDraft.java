package org.accrete.storage.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.accrete.core.env.Disk;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.Chunking;

/**
 * The draft of a large part that arrives in order. Its parity is made as it comes, so it is never
 * read back, and it need not pass through the page cache.
 *
 * <p>Two thirds of what a node writes are copies for other owners, which are seldom read. On a
 * virtual machine, giving them pages of the cache costs as much as receiving them, and evicts the
 * files that the node is working on.
 */
public final class StreamedDraft {
  private static final long LEAST_BYTES = 8 << 20;

  /** How likely this node is to read a copy. */
  public enum Reading {
    SOON,
    /** A backup reads it after a fault, or for a task that the owner has not reached. */
    PERHAPS,
    UNLIKELY;

    boolean staysOutOfCache(Disk disk) {
      return this == UNLIKELY || (this == PERHAPS && disk.isCacheShort());
    }
  }

  private final PartFiles files;
  private final Part part;
  private final boolean uncached;
  private final PartFiles.Access writer;
  private final ParityFile.Writer parity;

  StreamedDraft(PartFiles files, DiskMonitor monitor, Part part, boolean uncached) {
    this.files = files;
    this.part = part;
    this.uncached = uncached;
    writer = uncached ? monitor::writePartUncached : monitor::writePart;
    String parityName = PartFiles.parityOf(PartFiles.draft(part));
    parity = new ParityFile.Writer(part, (at, bytes) -> monitor.writePart(parityName, at, bytes));
  }

  static boolean suits(Part part, Chunking chunking) {
    return part.bytes() >= LEAST_BYTES && chunking.chunkBytes() == ParityStripe.STRIPE_BYTES;
  }

  public boolean isUncached() {
    return uncached;
  }

  /** Takes the next chunk. */
  public void write(long position, MemorySegment chunk) throws IOException {
    // Nothing reads the file back, so a hole that a deletion left would go unnoticed.
    PartFiles.expect(position == 0 || files.draftBytes(part) == position);
    writer.at(PartFiles.draft(part), position, chunk);
    parity.addStripe((_, into) -> into.copyFrom(chunk));
  }

  /** Makes the draft the part's file. */
  public void finish() throws IOException {
    PartFiles.expect(parity.finish());
    files.install(part, Protection.FSYNC_AND_PARITY);
  }
}
