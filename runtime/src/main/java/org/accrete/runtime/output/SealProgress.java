package org.accrete.runtime.output;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.accrete.core.storage.PartStorage;
import org.accrete.runtime.recovery.SealEntry;
import org.accrete.runtime.recovery.SealLog;
import org.accrete.runtime.state.StoredRun;

/**
 * What a partition's seal has finished, here and under earlier owners, and how long it has worked
 * on the rest. Safe for any thread.
 *
 * <p>Invariant: a saved file is used only in place of the same rows. A part says which fixpoint it
 * was made from. A piece is saved only if the stage has one fixpoint, and is then right however a
 * new owner reaches that again.
 */
public final class SealProgress {
  /** A seal that ends sooner saves nothing. */
  public static final long SHORT_SEAL_NANOS = 10_000_000_000L;

  /** One store's part, from when a thread begins it until it is durable. */
  private static final class Build {
    long unsavedSinceNanos;
    OptionalLong endNanos = OptionalLong.empty();

    Build(long nowNanos) {
      unsavedSinceNanos = nowNanos;
    }
  }

  private final SealLog log;
  private final boolean savesPieces;
  private final LongSupplier clock;
  private final Map<Integer, Build> builds = new HashMap<>();
  private final Map<SealEntry, CompletableFuture<Optional<StoredRun>>> inherited =
      new LinkedHashMap<>();
  private OptionalLong savingFromNanos = OptionalLong.empty();
  private long lostNanos;
  private boolean takenOver;

  public SealProgress(SealLog log, boolean hasUniqueFixpoint, LongSupplier clock) {
    this.log = log;
    this.clock = clock;
    savesPieces = hasUniqueFixpoint;
  }

  /** Only for the partition's worker. */
  public SealLog log() {
    return log;
  }

  /** Takes over what earlier owners saved, and hands it on to the new backups. */
  public synchronized void inherit(SealLog.Listing saved, PartStorage parts) {
    takenOver = true;
    lostNanos = saved.unsavedNanos();
    for (SealEntry entry : saved.entries()) {
      savingFromNanos = OptionalLong.of(clock.getAsLong());
      log.add(entry);
      inherited.put(
          entry,
          parts
              .openLocal(entry.file())
              .thenApply(found -> found.map(bytes -> new StoredRun(entry.file(), bytes)))
              .exceptionally(_ -> Optional.empty()));
    }
  }

  /** How long the last owner had worked on what it did not save. */
  public synchronized long lostNanos() {
    return lostNanos;
  }

  /** Whether it knows which of the inherited files are here. */
  public synchronized boolean isReady() {
    return inherited.values().stream().allMatch(CompletableFuture::isDone);
  }

  public synchronized void reachedFixpoint() {
    savingFromNanos = OptionalLong.of(savingFromNanos.orElse(clock.getAsLong() + SHORT_SEAL_NANOS));
  }

  /** Whether the seal has gone on for too long to be repeated. */
  public synchronized boolean isLong() {
    return savingFromNanos.isPresent() && clock.getAsLong() - savingFromNanos.getAsLong() >= 0;
  }

  /** Keeps the backups up to date. Only for the partition's worker. */
  public synchronized void step() {
    if (isLong()) {
      long nowNanos = clock.getAsLong();
      long unsavedNanos =
          builds.values().stream()
              .mapToLong(build -> build.endNanos.orElse(nowNanos) - build.unsavedSinceNanos)
              .sum();
      log.step(unsavedNanos, unsavedNanos < SHORT_SEAL_NANOS, nowNanos);
    }
  }

  /** Gives a store's inherited files only once, so a part that fails is built without them. */
  synchronized <E extends SealEntry> Map<E, StoredRun> take(Class<E> kind, int store) {
    Map<E, StoredRun> taken = new LinkedHashMap<>();
    inherited.forEach((entry, file) -> {
      if (entry.store() == store && kind.isInstance(entry)) {
        file.resultNow().ifPresent(run -> taken.put(kind.cast(entry), run));
      }
    });
    inherited.keySet().removeAll(taken.keySet());
    return taken;
  }

  synchronized boolean isTakenOver() {
    return takenOver;
  }

  long nanos() {
    return clock.getAsLong();
  }

  synchronized void beginBuild(int store) {
    builds.put(store, new Build(clock.getAsLong()));
  }

  synchronized void endBuild(int store) {
    Optional.ofNullable(builds.get(store))
        .ifPresent(build -> build.endNanos = OptionalLong.of(clock.getAsLong()));
  }

  /** The piece spares a new owner so much time. */
  synchronized void save(SealEntry.Piece piece, long sparedNanos) {
    Build build = builds.get(piece.store());
    if (savesPieces && build != null) {
      build.unsavedSinceNanos += sparedNanos;
      log.add(piece);
    }
  }

  synchronized void save(SealEntry.Whole part) {
    builds.remove(part.store());
    log.add(part);
  }
}
