package org.accrete.control.query;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;

/**
 * Keeps snapshots from taking the disk that queries and loads need. One is refused unless it leaves
 * room. Each is promised two minutes, so rather than yield or fail, queries wait for that long.
 */
final class SnapshotSpace {
  /** Snapshots matter once they take one part in this many of the working space. */
  private static final int LARGE_DIVISOR = 20;

  /** How long none is taken after the disks were short: enough for a query to yield or fail. */
  private static final long PAUSE_MILLIS = 15_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private long pausedUntilMillis;

  /** What the snapshots took whose expiry is being waited for. */
  private long awaitedBytes;

  SnapshotSpace(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /**
   * Refuses unless another snapshot as large as the last fits twice, beside as much again as the
   * analyst's snapshots take. So one analyst's leave half of the room to others.
   */
  void checkRoom(String analyst, long query, ClusterSpace space) {
    if (workingState.millis() < pausedUntilMillis) {
      throw Refusal.unavailable("no snapshot can be taken now: the disks are short of room");
    }
    Set<Long> others = tablesInOtherUse();
    Collection<Long> last = state.get(SnapshotWatermark.class, query).tables().values();
    long nextBytes = bytesOf(last, others);
    long ownBytes =
        bytesOf(
            state.all(PublishedSnapshot.class).stream()
                .filter(published -> published.analyst().equals(analyst))
                .flatMap(published -> published.tables().values().stream())
                .toList(),
            others);
    List<Long> evictable = state.all(CachedIndex.class).stream().map(CachedIndex::table).toList();
    long roomBytes = space.freeBytes() + state.bytesOnDisks(evictable);
    if (nextBytes > 0 && ownBytes + 2 * nextBytes > roomBytes) {
      throw Refusal.unavailable(
          ("the disks have no room for another snapshot of about %s on each node; your earlier"
                  + " ones, which take %s, are deleted after two minutes")
              .formatted(space.perNode(nextBytes), space.perNode(ownBytes)));
    }
  }

  /**
   * For when a query would have to yield or fail. Says how many bytes snapshots have given back, or
   * nothing while there are large ones to wait for.
   */
  OptionalLong giveWay(ClusterSpace space) {
    pausedUntilMillis = workingState.millis() + PAUSE_MILLIS;
    long largeBytes = space.workingBytes() / LARGE_DIVISOR;
    Set<Long> kept = tablesInOtherUse();
    List<Long> published =
        state.all(PublishedSnapshot.class).stream()
            .flatMap(each -> each.tables().values().stream())
            .toList();
    long publishedBytes = bytesOf(published, kept);
    // What they have written so far is not known.
    awaitedBytes = Math.max(awaitedBytes, abandonPending() ? 1 : 0);
    if (publishedBytes > largeBytes) {
      awaitedBytes = Math.max(awaitedBytes, publishedBytes);
      return OptionalLong.empty();
    }
    kept.addAll(published);
    long freedBytes = awaitedBytes > 0 ? awaitedBytes : deleteLatest(kept, largeBytes);
    awaitedBytes = 0;
    return OptionalLong.of(freedBytes);
  }

  private boolean abandonPending() {
    List<RunningStage> writing =
        state.all(RunningStage.class).stream()
            .filter(stage -> stage.snapshot().isPresent())
            .toList();
    writing.forEach(stage -> workingState.put(stage.withSnapshot(Optional.empty())));
    return !writing.isEmpty();
  }

  /**
   * Deletes the expired snapshots that the next would be merged with, if they are large. Their
   * watermarks stay, so no later snapshot can show less.
   */
  private long deleteLatest(Set<Long> kept, long largeBytes) {
    List<Long> latest =
        state.all(SnapshotWatermark.class).stream()
            .flatMap(watermark -> watermark.tables().values().stream())
            .filter(table -> !kept.contains(table))
            .toList();
    long bytes = state.bytesOnDisks(latest);
    if (bytes <= largeBytes) {
      return 0;
    }
    latest.forEach(workingState::removeTable);
    return bytes;
  }

  /** A snapshot also shows relations that are finished, whose tables are not its own. */
  private Set<Long> tablesInOtherUse() {
    Set<Long> tables = new HashSet<>();
    state.all(SealedWork.class).forEach(work -> tables.addAll(work.heldTables()));
    state.all(RunningStage.class).forEach(stage -> tables.addAll(stage.inputs()));
    tables.addAll(state.answerTables());
    state.all(DatasetEntry.class).forEach(dataset -> tables.addAll(dataset.tables()));
    state.all(SubmissionEntry.class).forEach(query -> tables.addAll(query.storedTables()));
    return tables;
  }

  private long bytesOf(Collection<Long> tables, Set<Long> except) {
    return state.bytesOnDisks(
        tables.stream().distinct().filter(table -> !except.contains(table)).toList());
  }
}
