package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayDeque;
import java.util.Queue;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;

/**
 * Takes the large copies that this node keeps for other owners out of the page cache. They are two
 * thirds of what it writes, and seldom read again. Yet each has been written, read for its parity
 * and perhaps passed on, so the system would rather evict what the node is working on.
 */
public final class SpareCopies {
  private static final long LEAST_BYTES = 8 << 20;

  /** By then a copy has mostly been passed on to the part's next holder. */
  private static final long CACHED_NANOS = 10 * SECOND;

  private record Fetched(Part part, long atNanos) {}

  private final StorageIo io;
  private final ManifestView view;
  private final PartFiles files;
  private final LocalParts local;

  /** Bounded by what the disk takes in that time. */
  private final Queue<Fetched> cached = new ArrayDeque<>();

  public SpareCopies(StorageIo io, ManifestView view, PartFiles files, LocalParts local) {
    this.io = io;
    this.view = view;
    this.files = files;
    this.local = local;
  }

  public void fetched(Part part, Protection given) {
    if (part.bytes() >= LEAST_BYTES && given == Protection.FSYNC_AND_PARITY) {
      cached.add(new Fetched(part, io.nanos()));
    }
  }

  public void advance() {
    while (!cached.isEmpty() && io.nanos() - cached.element().atNanos() >= CACHED_NANOS) {
      Part part = cached.remove().part();
      if (!view.owns(view.partitionOf(part)) && local.mapping(part).isEmpty()) {
        io.runBlocking(() -> files.uncache(part), () -> {}, _ -> {});
      }
    }
  }
}
