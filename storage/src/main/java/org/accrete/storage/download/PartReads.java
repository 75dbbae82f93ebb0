package org.accrete.storage.download;

import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.jspecify.annotations.Nullable;

/**
 * Lends parts to readers such as a result fetch. A part that is elsewhere is pulled into memory, so
 * reading leaves nothing on this node's disk and works when that is full.
 */
public final class PartReads {
  private static final long TIMEOUT_NANOS = 20 * SECOND;

  private final LocalParts local;
  private final DownloadScheduler downloads;
  private final Memory memory;

  /** Bounded by the readers, who each wait for a few parts at a time. */
  private final List<Read> reads = new ArrayList<>();

  /** Each says whether it is over. */
  private final List<BooleanSupplier> localReads = new ArrayList<>();

  public PartReads(LocalParts local, DownloadScheduler downloads, Memory memory) {
    this.local = local;
    this.downloads = downloads;
    this.memory = memory;
  }

  public void add(Part part, CompletableFuture<PartLease> outcome) {
    reads.add(new Read(part, outcome));
  }

  /** Gives this node's own copy, once that is checked and mapped, or nothing. */
  public void addLocal(Part part, CompletableFuture<Optional<MemorySegment>> outcome) {
    localReads.add(() -> {
      Optional<MemorySegment> mapping = local.mapping(part);
      if (mapping.isPresent() || !local.has(part)) {
        outcome.complete(mapping);
      } else {
        local.map(part);
      }
      return outcome.isDone();
    });
  }

  public void advance() {
    reads.removeIf(Read::advance);
    localReads.removeIf(BooleanSupplier::getAsBoolean);
  }

  private final class Read implements DownloadSink {
    final Part part;
    final CompletableFuture<PartLease> outcome;
    @Nullable Download download;
    @Nullable MemoryBlock buffer;

    Read(Part part, CompletableFuture<PartLease> outcome) {
      this.part = part;
      this.outcome = outcome;
    }

    /** Says whether the read is over. */
    boolean advance() {
      if (download != null) {
        if (download.hasNoSource() || download.silentNanos() > TIMEOUT_NANOS || outcome.isDone()) {
          download.cancel(
              "no reachable node holds partition "
                  + part.partition()
                  + " of table "
                  + part.table()
                  + "; try again when one of its holders is back");
        }
      } else if (local.has(part)) {
        local.map(part);
        local.mapping(part).ifPresent(bytes -> outcome.complete(new PartLease(bytes, () -> {})));
      } else {
        download = downloads.start(part, Download.Priority.DEMANDED, this);
      }
      return outcome.isDone() && (download == null || download.hasEnded());
    }

    @Override
    public void write(long position, MemorySegment bytes) throws IOException {
      if (buffer == null) {
        try {
          buffer = memory.allocate(part.bytes());
        } catch (MemoryExhausted e) {
          throw new IOException(e.getMessage(), e);
        }
      }
      buffer.unverified().asSlice(position).copyFrom(bytes);
    }

    @Override
    public void seal() {}

    @Override
    public void arrived() {
      MemoryBlock block = requireNonNull(buffer);
      if (!outcome.complete(new PartLease(block.unverified(), () -> memory.free(block)))) {
        memory.free(block);
      }
    }

    @Override
    public void failed(IOException cause) {
      if (buffer != null) {
        memory.free(buffer);
      }
      outcome.completeExceptionally(cause);
    }
  }
}
