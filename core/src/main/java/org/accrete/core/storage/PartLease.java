package org.accrete.core.storage;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A part's bytes, as native memory that is valid until {@link #close}. They may be on disk, so the
 * reader must verify what it reads.
 */
public final class PartLease implements AutoCloseable {
  private final MemorySegment bytes;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  public PartLease(MemorySegment bytes, Runnable release) {
    this.bytes = bytes;
    this.release = release;
  }

  public MemorySegment bytes() {
    return bytes;
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      release.run();
    }
  }
}
