package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.accrete.core.query.Cancellation;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.port.StageDecisions.WrittenTable;

/**
 * Builds table files off the workers' threads, and sees them onto two disks.
 *
 * @param fewRows so small a file is built at once, or a lookup would queue behind others' sealing
 * @param wanted false once the partition has been given up, after which its files are too
 */
public record PartPublisher(
    PartStorage parts, Executor compute, SealQueue queue, int fewRows, BooleanSupplier wanted) {
  /** An empty partition has no file. */
  static final CompletableFuture<WrittenTable> NOTHING =
      CompletableFuture.completedFuture(new WrittenTable(List.of(), Statistics.EMPTY));

  /** The file is built from so many rows, which now take so many bytes. */
  CompletableFuture<WrittenTable> publish(
      long table, int partition, int rows, long bytes, Supplier<TableImage> build) {
    // Building holds the rows once more while it measures them, and then the file too.
    SealQueue.Reservation memory = queue.reserve(2 * bytes);
    return memory
        .granted
        .thenApplyAsync(_ -> whileWanted(build), rows <= fewRows ? Runnable::run : compute)
        .thenCompose(image -> {
          memory.resize(image.bytes().byteSize());
          return parts
              .publish(image.part(table, partition, 0), image.bytes())
              .whenComplete((_, _) -> image.close())
              .thenApply(durable -> new WrittenTable(List.of(durable), image.statistics()));
        })
        .whenComplete((_, _) -> memory.resize(0));
  }

  private TableImage whileWanted(Supplier<TableImage> build) {
    requireWanted();
    return Cancellation.run(this::requireWanted, build);
  }

  private void requireWanted() {
    if (!wanted.getAsBoolean()) {
      throw new CancellationException();
    }
  }

  /** Makes a part durable again, unless this node's copy cannot be read yet. */
  Optional<CompletableFuture<WrittenTable>> republish(WrittenTable written) {
    if (written.parts().isEmpty()) {
      return Optional.of(NOTHING);
    }
    DurablePart before = written.parts().getFirst();
    Optional<MemorySegment> bytes = parts.open(before.part());
    if (bytes.isPresent() && Checksums.of(bytes.get()) != before.part().checksum()) {
      parts.suspect(before.part());
      return Optional.empty();
    }
    return bytes.map(file ->
        parts
            .publish(before.part(), file)
            .thenApply(durable -> new WrittenTable(List.of(durable), written.statistics())));
  }
}
