package org.accrete.control.query;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableParts;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.query.FairShare;
import org.jspecify.annotations.Nullable;

/**
 * Keeps queries within the disks and the memory, whatever their estimates said.
 *
 * <p>As the fullest disk fills, four things give way in turn. First the {@link IndexCache} is
 * evicted, and next snapshots are left to expire. Then, if several large queries are running, the
 * youngest <i>yields</i>: it drops its work, and waits for the others to end. Last, if a disk still
 * refuses writes, the one large query fails. The oldest yields only if it is overdue and holds more
 * than its share, and then starts beside no overdue one. So some query always gets to its end; and
 * no partition moves.
 */
final class SpaceManager {
  private static final long PERIOD_MILLIS = 250;

  /** The cache is evicted to keep one part in this many of the working space free. */
  private static final int HEADROOM_DIVISOR = 5;

  /** With less than one part in this many, running queries give way too. */
  private static final int SHORT_DIVISOR = 10;

  /** A query is large if it holds one part in this many of what the largest does. */
  private static final int LARGE_DIVISOR = 8;

  /** How long it takes until dropped tables are deleted, and nodes have reported that. */
  private static final long RELEASE_MILLIS = 6_000;

  /** By then a node whose own disk is at fault has lost its partitions. */
  private static final long FAILURE_GRACE_MILLIS = 1_500;

  /** Parts and checkpoints are written again, so only a refusal that lasts this long matters. */
  private static final long REFUSAL_GRACE_MILLIS = 5_000;

  /** By then a load that has filled the disks has failed. */
  private static final long LOAD_GRACE_MILLIS = 30_000;

  /** The copies of a node that is away may fill the others' disks. It may be back by then. */
  private static final long ABSENCE_GRACE_MILLIS = 30_000;

  /** Ordinary queries take up to an hour and a half. */
  private static final long OVERDUE_MILLIS = Duration.ofHours(2).toMillis();

  /** The query has to fail. */
  record Verdict(ActiveQuery run, String reason) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final StageLifecycle stages;
  private final IndexCache cache;
  private final SnapshotSpace snapshots;
  private final Collection<ActiveQuery> runs;
  private final long ledSinceMillis;
  private @Nullable ClusterSpace measured;
  private long measuredAtMillis;
  private long steppedAtMillis;
  private long roomAtMillis;
  private long allLiveAtMillis;
  private long tableBytes;
  private long stateBytes;

  private long releasedAtMillis = Long.MIN_VALUE;

  /** What the free space will be once the last release has taken effect. */
  private long expectedFreeBytes;

  /** The least that has been free since that release. */
  private long leastFreeBytes;

  /** {@code runs} is a live view of the unfinished queries. */
  SpaceManager(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      StageLifecycle stages,
      Collection<ActiveQuery> runs) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.rebalancer = rebalancer;
    this.stages = stages;
    this.runs = runs;
    cache = new IndexCache(workingState);
    snapshots = new SnapshotSpace(workingState);
    ledSinceMillis = workingState.millis();
    roomAtMillis = workingState.millis();
    allLiveAtMillis = workingState.millis();
  }

  ClusterSpace space() {
    if (measured == null || workingState.millis() - measuredAtMillis >= PERIOD_MILLIS) {
      measured = ClusterSpace.measure(state, replicaTracker, rebalancer.eligible());
      measuredAtMillis = workingState.millis();
    }
    return measured;
  }

  void stageStarts(ActiveQuery run, StagePlan plan) {
    cache.use(run, plan);
    if (!StageLifecycle.keptNames(plan).isEmpty()) {
      cache.evictForCatalogue(runs);
    }
    if (!run.space.running) {
      run.space.running = true;
      run.space.runningSinceMillis = workingState.millis();
      run.space.yieldedTo = Set.of();
    }
  }

  /** A small query reads these tables, so any that are cached are evicted last. */
  void markUsed(Set<Long> tables) {
    cache.markUsed(tables);
  }

  void checkRoomForSnapshot(String analyst, long query) {
    snapshots.checkRoom(analyst, query, space());
  }

  /** Notes that a worker has lost its state, and says whether there is room by now to recover. */
  boolean mayRecover(ActiveQuery run, RunningStage stage, String reason) {
    QuerySpace.DiskFailure failure =
        currentFailure(run)
            .orElse(
                new QuerySpace.DiskFailure(
                    stage.id(), state.epoch().number(), reason, workingState.millis()));
    run.space.failure = Optional.of(failure);
    return !isReleasing() && releasedAtMillis + RELEASE_MILLIS > failure.atMillis();
  }

  /** Makes room if it is short, and names a query that must fail if that is the only way. */
  Optional<Verdict> step() {
    long now = workingState.millis();
    if (now - steppedAtMillis < PERIOD_MILLIS) {
      return Optional.empty();
    }
    steppedAtMillis = now;
    runs.forEach(this::measure);
    ClusterSpace space = space();
    noteGrowth(space);
    noteDeletions(space);
    Optional<String> refusal = refusal(space);
    roomAtMillis = refusal.isEmpty() ? now : roomAtMillis;
    long free = isReleasing() ? Math.max(space.freeBytes(), expectedFreeBytes) : space.freeBytes();
    boolean refused = refusal.isPresent() && !isReleasing();
    boolean isShort = refused || free < space.workingBytes() / SHORT_DIVISOR;
    boolean copiesWait = replicaTracker.nodeWithoutRoom().isPresent() && !isReleasing();
    long wanted =
        refused
            ? Long.MAX_VALUE
            : Math.max(copiesWait ? 1 : 0, space.workingBytes() / HEADROOM_DIVISOR - free);
    long freed = wanted > 0 ? cache.evict(wanted, isShort, runs) : 0;
    if (state.all(Member.class).stream().allMatch(Member::live)) {
      allLiveAtMillis = now;
    } else if (freed == 0 && now - allLiveAtMillis < ABSENCE_GRACE_MILLIS) {
      roomAtMillis = now;
      return Optional.empty();
    }
    List<ActiveQuery> large = largeOnesOldestFirst();
    // The copies that replace a lost node's may fill the disks to the brim before a query yields.
    boolean yieldsDisk = refused || (isShort && !space.lacksNodes());
    List<ActiveQuery> rivals = yieldsDisk ? overShareLast(large, space) : rivalsForMemory(space);
    if (freed == 0 && (refused || (yieldsDisk && large.size() > 1))) {
      OptionalLong ofSnapshots = snapshots.giveWay(space);
      if (ofSnapshots.isEmpty()) {
        return Optional.empty();
      }
      freed = ofSnapshots.getAsLong();
    }
    Optional<ActiveQuery> clustering =
        rivals.reversed().stream().filter(run -> run.submission.isClustering()).findFirst();
    if (freed > 0) {
      released(free + freed);
    } else if (rivals.size() > 1 && clustering.isPresent()) {
      return Optional.of(verdict(clustering.get(), space, "others need the room"));
    } else if (rivals.size() > 1) {
      released(free + rivals.getLast().space.heldBytes);
      rivals.getLast().space.hasHadItsTry |=
          yieldsDisk && rivals.stream().anyMatch(run -> run.space.overdue);
      requeueYoungest(rivals, yieldsDisk ? "disk" : "memory");
    } else if (refused && now - roomAtMillis >= graceMillis()) {
      return culprit(large, space).map(run -> verdict(run, space, refusal.orElseThrow()));
    }
    return Optional.empty();
  }

  private long graceMillis() {
    boolean failed = runs.stream().anyMatch(run -> currentFailure(run).isPresent());
    return failed ? FAILURE_GRACE_MILLIS : REFUSAL_GRACE_MILLIS;
  }

  /**
   * Queries go on growing while a release takes effect, and may need the next one before it has.
   */
  private void noteGrowth(ClusterSpace space) {
    long grownBytes = Math.max(0, leastFreeBytes - space.freeBytes());
    leastFreeBytes -= grownBytes;
    expectedFreeBytes -= grownBytes;
  }

  /** Nothing should give way for files that are about to be deleted anyway. */
  private void noteDeletions(ClusterSpace space) {
    long tablesBefore = tableBytes;
    long stateBefore = stateBytes;
    List<Long> tables = state.all(TableParts.class).stream().map(TableParts::table).toList();
    tableBytes = state.bytesOnDisks(tables) + state.loadingBytes();
    stateBytes = runs.stream().mapToLong(run -> run.space.stateBytes).sum();
    long dropped = Math.max(0, tablesBefore - tableBytes) + Math.max(0, stateBefore - stateBytes);
    if (dropped > space.workingBytes() / SHORT_DIVISOR && !isReleasing()) {
      released(space.freeBytes() + dropped);
    }
  }

  private void measure(ActiveQuery run) {
    QuerySpace query = run.space;
    Optional<RunningStage> stage = state.find(RunningStage.class, run.id());
    query.running |= stage.isPresent();
    long now = workingState.millis();
    if (stage.filter(RunningStage::suspended).isPresent()) {
      query.suspendedAtMillis = now;
    }
    query.overdue |= !query.measured && hasHadALongStage(run);
    query.measured = true;
    long sinceMillis =
        stage
            .map(its ->
                Math.min(its.startedAtMillis(), Math.max(query.runningSinceMillis, ledSinceMillis)))
            .orElse(now);
    query.overdue |= now - Math.max(sinceMillis, query.suspendedAtMillis) > OVERDUE_MILLIS;
    query.stateBytes =
        stage
            .flatMap(running -> context.progress().apply(running.id()))
            .map(progress -> progress.usage().peakBytes())
            .orElse(0L);
    query.heldBytes = query.stateBytes + state.bytesOnDisks(IndexCache.tablesOutside(state, run));
    query.diskClaim = Math.max(query.diskClaim, query.heldBytes);
    query.memoryClaim = Math.max(query.memoryClaim, query.stateBytes);
  }

  /** Under an earlier leader, who may have let others start beside it. */
  private boolean hasHadALongStage(ActiveQuery run) {
    return state.get(QueryHistoryEntry.class, run.id()).stages().stream()
        .anyMatch(stage -> stage.seconds() > OVERDUE_MILLIS / 1e3);
  }

  /** A worker's failure counts until something has been released for it. */
  private Optional<String> refusal(ClusterSpace space) {
    return runs.stream()
        .flatMap(run -> currentFailure(run).stream())
        .filter(failure -> failure.atMillis() >= releasedAtMillis + RELEASE_MILLIS)
        .map(QuerySpace.DiskFailure::reason)
        .findFirst()
        .or(space::refusal);
  }

  private Optional<QuerySpace.DiskFailure> currentFailure(ActiveQuery run) {

    return run.space.failure.filter(failure ->
        failure.epoch() == state.epoch().number()
            && state.stagesAndRebuilds().stream().anyMatch(stage -> stage.id() == failure.stage()));
  }

  private List<ActiveQuery> largeOnesOldestFirst() {
    long most = runs.stream().mapToLong(run -> run.space.heldBytes).max().orElse(0);
    return oldestFirst(run -> run.space.heldBytes > most / LARGE_DIVISOR);
  }

  /** Overdue analysts may keep two thirds of the disks between them, and more only while alone. */
  private List<ActiveQuery> overShareLast(List<ActiveQuery> large, ClusterSpace space) {
    Predicate<ActiveQuery> overdue = SpaceAdmission.ofOverdueAnalyst(runs, space);
    long held = large.stream().filter(overdue).mapToLong(run -> run.space.heldBytes).sum();
    return space.lacksNodes() || FairShare.allows(held, held, space.workingBytes())
        ? large
        : large.stream().sorted(Comparator.comparing(overdue::test)).toList();
  }

  /**
   * The queries with much state, if that exceeds the memory. Stages that spill side by side take
   * far longer than one after the other. But the loss of a node must restart no query, so they
   * spill if that is all that makes the memory short.
   */
  private List<ActiveQuery> rivalsForMemory(ClusterSpace space) {
    Predicate<ActiveQuery> counts =
        SpaceAdmission.ofOverdueAnalyst(runs, space)
            .or(run -> run.submission.isClustering())
            .negate();
    long all = runs.stream().filter(counts).mapToLong(run -> run.space.stateBytes).sum();
    return all > space.fullMemoryBytes()
        ? oldestFirst(counts.and(run -> run.space.stateBytes > space.memoryBytes() / LARGE_DIVISOR))
        : List.of();
  }

  /** Those that are waiting count as the youngest. */
  private List<ActiveQuery> oldestFirst(Predicate<ActiveQuery> condition) {
    return runs.stream()
        .filter(condition)
        .sorted(
            Comparator.comparingLong(
                run -> run.space.running ? run.space.runningSinceMillis : Long.MAX_VALUE))
        .toList();
  }

  private void requeueYoungest(List<ActiveQuery> large, String shortage) {
    ActiveQuery run = large.getLast();
    stages.abandon(run, "it must yield");
    workingState.put(state.get(SealedWork.class, run.id()).without((_, _) -> true));
    workingState.logAfterCommit(
        "query %d yields its %s to query %d, and will start again"
            .formatted(run.id(), shortage, large.getFirst().id()));
    run.admitted = false;
    run.requeued = true;
    QuerySpace query = run.space;
    query.running = false;
    query.overdue = false;
    query.pins.clear();
    run.repeats.excuse();
    query.yieldedTo = large.stream().map(ActiveQuery::id).collect(Collectors.toSet());
    // It was still growing.
    query.diskClaim = Math.max(query.diskClaim, 2 * query.heldBytes);
    query.memoryClaim = Math.max(query.memoryClaim, 2 * query.stateBytes);
  }

  /** The query that has filled the disks or, if none has, one that cannot go on for them. */
  private Optional<ActiveQuery> culprit(List<ActiveQuery> large, ClusterSpace space) {
    long held = large.isEmpty() ? 0 : large.getFirst().space.heldBytes;
    if (state.loadingBytes() + clusteringBytes() > held
        && workingState.millis() - roomAtMillis < LOAD_GRACE_MILLIS) {
      return Optional.empty();
    }
    return large.stream()
        .filter(_ -> held > space.freeBytes())
        .findFirst()
        .or(() -> runs.stream().filter(run -> currentFailure(run).isPresent()).findFirst());
  }

  private long clusteringBytes() {
    return state.all(PassEntry.class).stream()
        .mapToLong(pass -> state.bytesOnDisks(pass.inputs()))
        .sum();
  }

  private Verdict verdict(ActiveQuery run, ClusterSpace space, String refusal) {
    released(space.freeBytes() + run.space.heldBytes);
    return new Verdict(
        run,
        ("the disks are full: the query needs more than the %s on each node that data sets and"
                + " answers leave (%s); narrow it, add nodes, or drop data sets or answers")
            .formatted(space.perNode(space.workingBytes()), refusal));
  }

  private void released(long freeBytes) {
    releasedAtMillis = workingState.millis();
    expectedFreeBytes = freeBytes;
    leastFreeBytes = space().freeBytes();
  }

  private boolean isReleasing() {
    return workingState.millis() < releasedAtMillis + RELEASE_MILLIS;
  }
}
