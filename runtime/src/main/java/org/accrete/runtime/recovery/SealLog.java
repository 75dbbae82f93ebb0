package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files that a partition's seal has finished to its backups, and lists them there. The
 * list is a stream of its own, because a checkpoint of the stores may have to wait for the seal.
 *
 * <p>Each entry is true by itself, so any part of any stream may be read. An entry whose file is
 * missing is of no use, and does no harm.
 */
public final class SealLog {
  /** A listing may be so much out of date. */
  static final long GAP_NANOS = 1_000_000_000L;

  private static final int ENTRIES_PER_CHUNK = 32;

  /**
   * What a chunk says, or all that a backup has.
   *
   * @param unsavedNanos how long the seal had worked on what no entry holds
   */
  public record Listing(List<SealEntry> entries, long unsavedNanos) {
    public static final Listing NONE = new Listing(List.of(), 0);
  }

  private final PartStorage parts;
  private final ChunkWindow window;
  private final List<SealEntry> entries = new CopyOnWriteArrayList<>();
  private List<NodeId> backups = List.of();
  private Stream stream;
  private long epoch;
  private int listed;
  private long listedUnsavedNanos;
  private long dueNanos;

  /** The next entries, once their files have been copied. */
  private @Nullable CompletableFuture<List<SealEntry>> copied;

  public SealLog(
      long stage,
      int partition,
      PartStorage parts,
      BiConsumer<NodeId, CheckpointMessage> post,
      long nowNanos) {
    this.parts = parts;
    window = new ChunkWindow(post);
    stream = new Stream(stage, Stream.sealLogOf(partition), 0);
    dueNanos = nowNanos;
  }

  /** What this node kept as the partition's backup. */
  public static Listing read(CheckpointStorage checkpoints, long stage, int partition) {
    List<Listing> chunks = new ArrayList<>(List.of(Listing.NONE));
    for (Stream kept : checkpoints.streams(stage, Stream.sealLogOf(partition))) {
      checkpoints
          .read(kept)
          .forEachRemaining(bytes -> chunks.add(Codec.decode(Listing.class, bytes)));
    }
    return new Listing(
        chunks.stream().flatMap(chunk -> chunk.entries().stream()).distinct().toList(),
        chunks.getLast().unsavedNanos());
  }

  /** Safe for any thread. The file is on this node. */
  public void add(SealEntry entry) {
    entries.add(entry);
  }

  public void setBackups(long currentEpoch, List<NodeId> placed) {
    epoch = currentEpoch;
    if (!placed.equals(backups)) {
      backups = placed;
      beginStream();
    }
  }

  public void receive(NodeId from, CheckpointMessage reply, long nowNanos) {
    if (reply.stream().equals(stream)
        && backups.contains(from)
        && !window.receive(from, reply, nowNanos)) {
      beginStream();
    }
  }

  /**
   * Sends a chunk now and then, if there is news. It also tells a node that is to take the
   * partition over whether that would undo little: it must have every file, and the rest must be
   * {@code quickToRedo}.
   */
  public void step(long unsavedNanos, boolean quickToRedo, long nowNanos) {
    window.checkSilence(nowNanos);
    if (copied == null) {
      List<SealEntry> next = entries.stream().skip(listed).limit(ENTRIES_PER_CHUNK).toList();
      copied = FutureLists.allOf(next.stream().map(this::copy).toList());
    }
    if (!backups.isEmpty() && !window.hasBegun() && !copied.isDone()) {
      send(new Listing(List.of(), unsavedNanos), Chunk.Effect.NONE, nowNanos);
    }
    if (backups.isEmpty() || window.isFull() || nowNanos - dueNanos < 0 || !copied.isDone()) {
      return;
    }
    Listing news = new Listing(copied.resultNow(), unsavedNanos);
    copied = null;
    if (!news.entries().isEmpty() || unsavedNanos != listedUnsavedNanos) {
      listed += news.entries().size();
      boolean isAll = listed == entries.size();
      dueNanos = nowNanos + (isAll ? GAP_NANOS : 0);
      Chunk.Effect whole =
          quickToRedo ? Chunk.Effect.CATCHES_UP : Chunk.Effect.COMPLETES_CHECKPOINT;
      send(news, isAll ? whole : Chunk.Effect.NONE, nowNanos);
    }
  }

  private void send(Listing news, Chunk.Effect effect, long nowNanos) {
    listedUnsavedNanos = news.unsavedNanos();
    window.add(stream, effect, Codec.encode(Listing.class, news), nowNanos);
  }

  private CompletableFuture<SealEntry> copy(SealEntry entry) {
    Part file = entry.file();
    List<NodeId> targets = backups;
    return parts
        .openLocal(file)
        .thenCompose(bytes -> parts.copyTo(targets, file, bytes.orElseThrow()))
        .handle((_, _) -> entry);
  }

  private void beginStream() {
    stream = stream.successorIn(epoch);
    window.retainBackups(backups);
    window.reset(backups);
    listed = 0;
    listedUnsavedNanos = 0;
    copied = null;
  }
}
