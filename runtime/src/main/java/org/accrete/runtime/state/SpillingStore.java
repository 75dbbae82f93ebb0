package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Hashing;
import org.accrete.core.env.FutureLists;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RunSorter;
import org.jspecify.annotations.Nullable;

/**
 * A set or a store of best values that no rule probes, as a log-structured merge tree. It is only
 * its {@link Memtable} until memory is short. Then its facts are flushed as a run, and an arriving
 * row reaches the memtable only if no run has it with as good a value.
 *
 * <p>Invariant: each key's best fact is in the memtable, or in a run with a valid stamp, or in the
 * pending part of a run. It may be in several, and worse facts may stay, since sealing merges them.
 *
 * <p>A checkpoint is the memtable's changes, after a <em>manifest</em> of the runs if those have
 * changed. Each flush begins a new memtable. A restore fills that one beside the old, and exchanges
 * them only at the checkpoint's end, when it has the run. So no flush may fall within the writing
 * of a checkpoint.
 */
public final class SpillingStore implements StoreState, RowList {
  private static final byte FACTS = 0;
  private static final byte MANIFEST = 1;

  /** What a fact takes in a memtable besides its columns: its slot, stamp and place in a queue. */
  private static final int OVERHEAD_BYTES = 14;

  /** One vector in so many is tested for repeats, while the runs are not searched. */
  private static final int SAMPLED_VECTORS = 64;

  private record Manifest(int flushes, List<SpilledRun.Entry> runs) {}

  /** The old memtable stands in for its run until that is ready. */
  private record Flush(HashedRows facts, SpilledRun run) {}

  private final FactSchema schema;
  private final boolean fires;
  private final Supplier<Memtable> memtables;
  private final ScratchBuffers scratch;
  private final RunFlusher flusher;
  private final Reservation room;
  private final SpilledRuns runs;
  private final ArrivingRows arriving;
  private Memtable memtable;
  private int flushes;
  private @Nullable Flush flush;
  private CompletableFuture<?> reader = CompletableFuture.completedFuture(null);

  private int factsWanted;
  private boolean searchesRuns;
  private long vectors;
  private long estimatedRepeats;

  private Manifest saved = new Manifest(0, List.of());
  private boolean manifestIsDue;
  private final List<CompletableFuture<StoredRun>> unsavedRuns = new ArrayList<>();

  /** What the checkpoint that is being restored has brought so far. */
  private @Nullable Manifest restoredManifest;

  private @Nullable Memtable restoredMemtable;
  private final Map<Integer, StoredRun> restoredRuns = new HashMap<>();

  SpillingStore(
      Store store, FactSchema schema, boolean fires, ScratchBuffers scratch, RunFlusher flusher) {
    this.schema = schema;
    this.fires = fires;
    this.scratch = scratch;
    this.flusher = flusher;
    memtables =
        () -> (Memtable) StoreState.of(store.merge(), store.types(), fires, scratch.forMemtables());
    memtable = memtables.get();
    room = scratch.memory.reserve();
    runs = new SpilledRuns(store, schema, flusher);
    arriving = new ArrivingRows(schema, scratch);
    searchesRuns = fires;
  }

  @Override
  public void merge(long[][] columns, int count) {
    List<SpilledRun> all = runs.all();
    arriving.begin(columns, count);
    if (searchesRuns) {
      for (int i = all.size() - 1; i >= 0 && arriving.count() > 0; i--) {
        dropKnownTo(all.get(i));
      }
    } else if (!all.isEmpty() && ++vectors % SAMPLED_VECTORS == 0) {
      // A repeat that does not fire costs only space, so it is worth finding only if most rows are.
      dropKnownTo(all.get(Hashing.partition(Hashing.ofOne(vectors), all.size())));
      estimatedRepeats += (long) (count - arriving.count()) * SAMPLED_VECTORS * all.size();
      searchesRuns = estimatedRepeats > 2 * runs.sum(SpilledRun::rows);
    }
    if (arriving.count() > 0) {
      memtable.merge(columns, arriving.count());
    }
  }

  private void dropKnownTo(SpilledRun run) {
    if (flush != null && flush.run == run) {
      arriving.dropKnownTo(flush.facts);
    } else {
      run.dropKnown(arriving);
    }
  }

  /** Notes what other threads have done. Throws whatever made them fail. */
  public void poll() {
    if (searchesRuns) {
      runs.maintain();
    }
    if (flush != null && flush.run.isReady()) {
      flush.facts.close();
      flush = null;
    }

    long bytes = memtableBytes();
    if (bytes < room.bytes() || bytes > room.bytes() + room.bytes() / Long.SIZE) {
      room.resize(bytes);
    }
  }

  public long memtableBytes() {
    return memtable.facts().size() * ((long) schema.width() * Long.BYTES + OVERHEAD_BYTES);
  }

  /** Whether memory is short, and a flush would free at least half of a memtable worth a file. */
  public boolean needsFlush() {
    return room.isOverShare() && isMostlyEvictable() && reader.isDone();
  }

  private boolean isMostlyEvictable() {
    long kept = fires ? memtable.unevictable() : 0;
    return memtable.facts().size() - kept >= Math.max(kept, 2L * flusher.fewRows());
  }

  /** If not, only those that have fired can leave the memtable. */
  public boolean flushesAllFacts() {
    return !(fires && memtable.pending() instanceof FiringQueue queue && queue.isByAge());
  }

  public boolean isFlushing() {
    return flush != null;
  }

  public boolean hasSpilled() {
    return flushes > 0;
  }

  /** Not while a checkpoint is being written, or the store {@link #isFlushing}. */
  public void flush() {
    if (!fires && memtable.pending() instanceof SequentialPending cursor) {
      cursor.skipAll();
    }
    RunSorter fired = new RunSorter(schema.stamped(), flusher.context());
    IntSummaryStatistics stamps = new IntSummaryStatistics();
    HashedRows old;
    try {
      old =
          memtable.evict((columns, count) -> {
            for (int row = 0; row < count; row++) {
              if (columns[schema.width()][row] != Memtable.UNFIRED) {
                stamps.accept((int) columns[schema.width()][row]);
              }
            }
            fired.add(columns, count);
          });
    } catch (RuntimeException e) {
      fired.close();
      throw e;
    }
    flushes++;
    flush =
        new Flush(
            old, runs.add(fired, Math.max(0, stamps.getMax()), stamps.getCount() < fired.size()));
    room.resize(memtableBytes());
  }

  /** The runs' part in a rewind. Says in how many of them facts may be pending again. */
  public int rewindRuns(int point) {
    discardUnfinishedCheckpoint();
    return runs.rewind(point);
  }

  /** The rows of runs that may still have to be made pending. */
  public long unscanned() {
    return runs.sum(SpilledRun::unscanned);
  }

  /**
   * Scans at most a vector of those, if the memtable has few pending facts or only worse ones.
   * Returns the work.
   */
  public int scanRuns() {
    SpilledRun best = null;
    for (SpilledRun run : runs.all()) {
      if (run.unscanned() > 0
          && run.isReady()
          && (best == null || run.nextRank(scratch) < best.nextRank(scratch))) {
        best = run;
      }
    }
    if (best == null || !reader.isDone()) {
      return 0;
    }
    if (factsWanted <= 0
        && memtable.pending() instanceof FiringQueue queue
        && queue.wouldFireFirst(best.nextRank(scratch))) {
      factsWanted = flusher.fewRows();
    }
    // A set has no order to keep. What it took back too early, the next flush would write again.
    int few =
        memtable.pending() instanceof FiringQueue ? flusher.fewRows() : 2 * scratch.vectorRows;
    return factsWanted > 0 || memtable.unfired() < few ? best.scan(scratch, this::takeBack) : 0;
  }

  private void takeBack(long[][] columns, int count) {
    factsWanted = Math.max(0, factsWanted - count);
    memtable.merge(columns, count);
  }

  /** Whether the scan must wait for a run to be written, or for the memtable to be read. */
  public boolean isScanWaiting() {
    return unscanned() > 0
        && !(reader.isDone() && runs.all().stream().allMatch(SpilledRun::isReady));
  }

  public FactSchema schema() {
    return schema;
  }

  public RowList memtableFacts() {
    return memtable.facts();
  }

  /** The rest of the facts. Their rows have the stamp as a further column. */
  public CompletableFuture<List<StoredRun>> runs() {
    return FutureLists.allOf(runs.all().stream().map(run -> run.stored).toList());
  }

  /** Until this is complete, neither a flush nor a scan changes the memtable. */
  public <T> CompletableFuture<T> holdUntil(CompletableFuture<T> read) {
    reader = CompletableFuture.allOf(reader, read);
    return read;
  }

  public long bytesOnDisk() {
    return runs.sum(SpilledRun::bytes);
  }

  @Override
  public void beginCheckpoint() {
    memtable.beginCheckpoint();
    Manifest now = new Manifest(flushes, runs.all().stream().map(SpilledRun::entry).toList());
    Set<Integer> listed =
        saved.runs.stream().map(SpilledRun.Entry::number).collect(Collectors.toSet());
    runs.all().stream()
        .filter(run -> !listed.contains(run.number))
        .forEach(run -> unsavedRuns.add(run.stored));
    manifestIsDue = !now.equals(saved);
    saved = now;
  }

  @Override
  public boolean save(ByteSink out) {
    if (!manifestIsDue) {
      return memtable.save(out.putByte(FACTS));
    }
    manifestIsDue = false;
    out.putByte(MANIFEST).putInt(saved.flushes).putInt(saved.runs.size());
    saved.runs.forEach(entry -> entry.write(out));
    return true;
  }

  @Override
  public List<CompletableFuture<StoredRun>> takeUnsavedRuns() {
    List<CompletableFuture<StoredRun>> taken = List.copyOf(unsavedRuns);
    unsavedRuns.clear();
    return taken;
  }

  @Override
  public void markAllDirty() {
    memtable.markAllDirty();
    saved = new Manifest(0, List.of());
    unsavedRuns.clear();
  }

  @Override
  public void restore(ByteBuffer section) {
    if (section.get() == FACTS) {
      Objects.requireNonNullElse(restoredMemtable, memtable).restore(section);
      return;
    }
    int flushesThen = section.getInt();
    List<SpilledRun.Entry> entries = new ArrayList<>();
    for (int left = section.getInt(); left > 0; left--) {
      entries.add(SpilledRun.Entry.read(section));
    }
    restoredManifest = new Manifest(flushesThen, entries);
    restoredMemtable = flushesThen == flushes ? null : memtables.get();
  }

  @Override
  public void restore(StoredRun run) {
    restoredRuns.put(run.part().ordinal(), run);
  }

  /** The checkpoint has ended. From now on {@link #pending} may be another object. */
  public void completeRestoredCheckpoint() {
    if (restoredManifest != null) {
      flushes = restoredManifest.flushes;
      runs.restore(restoredManifest.runs, restoredRuns);
    }
    if (restoredMemtable != null) {
      memtable.close();
      memtable = restoredMemtable;
      restoredMemtable = null;
    }
    discardUnfinishedCheckpoint();
  }

  private void discardUnfinishedCheckpoint() {
    Optional.ofNullable(restoredMemtable).ifPresent(Memtable::close);
    restoredMemtable = null;
    restoredManifest = null;
    restoredRuns.clear();
  }

  @Override
  public PendingFacts pending() {
    return memtable.pending();
  }

  @Override
  public RowList facts() {
    return hasSpilled() ? this : memtable.facts();
  }

  /** Counts a fact as often as it is held. */
  @Override
  public int size() {
    return (int) Math.min(memtable.facts().size() + runs.sum(SpilledRun::rows), Integer.MAX_VALUE);
  }

  @Override
  public int width() {
    return schema.width();
  }

  @Override
  public long bytes() {
    return memtable.facts().bytes();
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    throw new IllegalStateException("spilled facts can be read only as runs");
  }

  @Override
  public void close() {
    memtable.close();
    discardUnfinishedCheckpoint();
    Optional.ofNullable(flush).ifPresent(each -> each.facts.close());
    runs.close();
    room.close();
  }
}
