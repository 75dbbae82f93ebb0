package org.accrete.storage.message;

import org.accrete.core.table.Part;

/** How parts are cut up for the network. It must be the same on every node. */
public record Chunking(int chunkBytes) {
  /** Small enough for the collector to treat a chunk as an ordinary object. */
  public static final Chunking DEFAULT = new Chunking(256 << 10);

  public int count(Part part) {
    return (int) Math.max(1, Math.ceilDiv(part.bytes(), chunkBytes));
  }

  public long start(int chunk) {
    return (long) chunk * chunkBytes;
  }

  public int length(Part part, int chunk) {
    return (int) Math.min(chunkBytes, part.bytes() - start(chunk));
  }
}
