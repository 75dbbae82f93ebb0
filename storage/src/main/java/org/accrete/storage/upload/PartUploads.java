package org.accrete.storage.upload;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.accrete.core.table.Part;
import org.accrete.storage.download.PartFetcher;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;

/**
 * The parts that this node is publishing. A bounded number are under way; the rest wait in order.
 */
public final class PartUploads {
  private static final int MAX_UNDER_WAY = 128;

  /** Further uploads that lack only their cold copies are left to repair. */
  private static final int MAX_ENDED = 1024;

  private static final int COPY_BYTES = 1 << 20;

  private final StorageIo io;
  private final PartFiles files;
  private final LocalParts local;
  private final PartFetcher fetcher;
  private final LagDetector firstCopies = new LagDetector();

  /** These have a choice of sources, so they cannot be compared with the first. */
  private final LagDetector laterCopies = new LagDetector();

  private final List<PartUpload> underWay = new ArrayList<>();

  /** Bounded by the publishers' memory, which holds the bytes of each. */
  private final Queue<PartUpload> waiting = new ArrayDeque<>();

  private volatile Set<Long> stillMade = Set.of();

  public PartUploads(StorageIo io, PartFiles files, LocalParts local, PartFetcher fetcher) {
    this.io = io;
    this.files = files;
    this.local = local;
    this.fetcher = fetcher;
  }

  public void add(PartUpload upload) {
    waiting.add(upload);
  }

  /**
   * Offers a large part that is already durable to its cold replicas. Repair would bring them their
   * copies too, but would wait for the slowest.
   */
  public void spread(Part part, ManifestView view) {
    if (PartUpload.isLarge(io.chunking().count(part))
        && local.isStored(part, view.protection(part))
        && !view.coldReplicas(part).isEmpty()
        && of(part).isEmpty()) {
      waiting.add(PartUpload.ofStored(io, view, part));
    }
  }

  /** Safe for any thread. */
  public void stillMaking(Set<Long> tables) {
    stillMade = tables;
  }

  public List<PartUpload> of(Part part) {
    return underWay.stream().filter(upload -> upload.part().equals(part)).toList();
  }

  public boolean isIdle() {
    return underWay.isEmpty();
  }

  public void advance() {
    underWay.removeIf(this::advance);
    List<PartUpload> ended = underWay.stream().filter(PartUpload::hasEnded).toList();
    while (underWay.size() - ended.size() < MAX_UNDER_WAY && !waiting.isEmpty()) {
      PartUpload next = waiting.remove();
      if (!advance(next)) {
        underWay.add(next);
      }
    }
    underWay.removeAll(ended.subList(0, Math.max(0, ended.size() - MAX_ENDED)));
  }

  /** Says whether the upload is over. */
  private boolean advance(PartUpload upload) {
    boolean over =
        upload.advance(
            this::storeLocally,
            firstCopies,
            laterCopies,
            stillMade.contains(upload.part().table()));
    if (upload.hasEnded()) {
      upload
          .takeFile()
          .ifPresent(
              unused -> io.runBlocking(() -> files.deleteLeftover(unused), () -> {}, _ -> {}));
    }
    return over;
  }

  private void storeLocally(PartUpload upload) {
    Part part = upload.part();
    if (local.isStored(part, upload.protection())) {
      io.post(() -> upload.storedAt(io.self()));
    } else if (local.mayClaim(part)) {
      upload.acquire().ifPresent(bytes -> write(upload, bytes));
    } else if (fetcher.isStuck(part)) {
      // It was lost and has been made again, and the download that looks for it holds its file.
      fetcher.stopDownload(part);
    } else if (local.has(part)) {
      local.verifyAndSync(part);
    }
  }

  private void write(PartUpload upload, MemorySegment bytes) {
    Part part = upload.part();
    Protection protection = upload.protection();
    Optional<String> file = upload.takeFile();
    local.claim(part);
    io.callBlocking(
        () -> {
          if (file.isPresent()) {
            adopt(file.get(), part);
          } else {
            copyVerified(part, bytes);
          }
          files.finish(part, protection);
          return files.revision(part);
        },
        revision -> {
          upload.release();
          if (file.isPresent()) {
            local.install(part, protection);
            local.adoptMapping(part, bytes, revision);
          } else {
            fetcher.install(part, protection);
          }
          upload.storedAt(io.self());
        },
        failure -> {
          upload.release();
          local.abandon(part);
          if (failure instanceof Mismatch) {
            upload.recheck();
          }
          upload.refusedAt(io.self(), String.valueOf(failure.getMessage()));
        });
  }

  private void adopt(String file, Part part) throws IOException {
    try {
      files.adopt(file, part);
    } catch (IOException refused) {
      files.deleteLeftover(file);
      throw refused;
    }
  }

  /**
   * The bytes may lie in a spill or a mapped file, so the very ones that are written are checked.
   */
  private void copyVerified(Part part, MemorySegment bytes) throws IOException {
    CRC32C checksum = new CRC32C();
    MemorySegment buffer = MemorySegment.ofArray(new byte[Math.clamp(part.bytes(), 1, COPY_BYTES)]);
    long at = 0;
    do {
      MemorySegment some = buffer.asSlice(0, Math.min(buffer.byteSize(), part.bytes() - at));
      some.copyFrom(bytes.asSlice(at, some.byteSize()));
      checksum.update(some.asByteBuffer());
      files.write(part, at, some);
      at += some.byteSize();
    } while (at < part.bytes());
    if ((int) checksum.getValue() != part.checksum()) {
      throw new Mismatch();
    }
  }

  private static final class Mismatch extends IOException {
    private static final long serialVersionUID = 1L;

    Mismatch() {
      super("it was damaged before it was written");
    }
  }
}
