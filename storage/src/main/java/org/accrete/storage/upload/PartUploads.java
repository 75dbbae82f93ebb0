package org.accrete.storage.upload;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.accrete.core.table.Part;
import org.accrete.storage.download.PartFetcher;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.message.StorageIo;

/**
 * The parts that this node is publishing. A bounded number are under way; the rest wait in order.
 */
public final class PartUploads {
  private static final int MAX_UNDER_WAY = 128;

  private final StorageIo io;
  private final PartFiles files;
  private final LocalParts local;
  private final PartFetcher fetcher;
  private final List<PartUpload> underWay = new ArrayList<>();

  /** Bounded by the publishers' memory, which holds the bytes of each. */
  private final Queue<PartUpload> waiting = new ArrayDeque<>();

  public PartUploads(StorageIo io, PartFiles files, LocalParts local, PartFetcher fetcher) {
    this.io = io;
    this.files = files;
    this.local = local;
    this.fetcher = fetcher;
  }

  public void add(PartUpload upload) {
    waiting.add(upload);
  }

  public List<PartUpload> of(Part part) {
    return underWay.stream().filter(upload -> upload.part().equals(part)).toList();
  }

  public boolean isIdle() {
    return underWay.isEmpty();
  }

  public void advance() {
    underWay.removeIf(upload -> upload.advance(this::storeLocally));
    while (underWay.size() < MAX_UNDER_WAY && !waiting.isEmpty()) {
      PartUpload next = waiting.remove();
      if (!next.advance(this::storeLocally)) {
        underWay.add(next);
      }
    }
  }

  private void storeLocally(PartUpload upload) {
    Part part = upload.part();
    if (local.isVerified(part)) {
      io.post(() -> upload.storedAt(io.self()));
    } else if (local.mayClaim(part)) {
      upload.acquire().ifPresent(bytes -> write(upload, bytes));
    } else if (fetcher.isStuck(part)) {
      // It was lost and has been made again, and the download that looks for it holds its file.
      fetcher.offered(io.self(), part, MemorySegment.NULL);
    } else if (local.has(part)) {
      local.verify(part);
    }
  }

  private void write(PartUpload upload, MemorySegment bytes) {
    Part part = upload.part();
    boolean needsFsync = upload.needsFsync();
    local.claim(part);
    io.runBlocking(
        () -> {
          files.write(part, 0, bytes);
          files.finish(part, needsFsync);
        },
        () -> {
          upload.release();
          fetcher.install(part);
          upload.storedAt(io.self());
        },
        failure -> {
          upload.release();
          local.abandon(part);
          upload.refusedAt(io.self(), String.valueOf(failure.getMessage()));
        });
  }
}
