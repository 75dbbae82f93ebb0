package org.accrete.control.membership;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;

/**
 * Puts off a rewind that would lose much, while some other node may have a better checkpoint. That
 * happens when a partition's owner and backup were lost together, and return with their disks.
 *
 * <p>Each of the partition's present and former holders is made its owner in turn, and so says what
 * it covers. One that is away is waited for, in proportion to the stage's age. Any checkpoint is
 * sound, so only time depends on this. No process is tried twice, except to go back to the best.
 *
 * <p>Each move costs every stage a restore. So younger stages follow an older one's search, which
 * will usually find their checkpoints too.
 */
final class CheckpointSearch {
  private static final int AGE_PER_WAIT = 4;
  private static final long LONGEST_WAIT_MILLIS = 120_000;

  /** Even a young stage waits as long as a node takes to restart, if it has twice that to lose. */
  private static final long RESTART_MILLIS = 12_000;

  /** Until then a search is remembered, or two stages could pull a partition to and fro. */
  private static final long FORGET_MILLIS = 60_000;

  /** The search for one partition of one stage. */
  private static final class Trials {
    final Set<NodeId> candidates = new LinkedHashSet<>();
    final Map<NodeIdentity, Integer> covers = new HashMap<>();
    final Set<NodeIdentity> revisited = new HashSet<>();
  }

  private static final class Search {
    final Map<Integer, Trials> byPartition = new HashMap<>();
    long waitUntilMillis;
    OptionalLong endedAtMillis = OptionalLong.empty();
  }

  private final WorkingState workingState;
  private final Catalogue state;
  private final FullDiskExclusions fullDisks;
  private final IntFunction<NodeId> intendedOwner;
  private final Consumer<Map<Integer, NodeId>> move;
  private final Map<Long, Search> byStage = new HashMap<>();

  CheckpointSearch(
      WorkingState workingState,
      FullDiskExclusions fullDisks,
      IntFunction<NodeId> intendedOwner,
      Consumer<Map<Integer, NodeId>> move) {
    this.intendedOwner = intendedOwner;
    this.workingState = workingState;
    this.state = workingState.state();
    this.fullDisks = fullDisks;
    this.move = move;
  }

  /**
   * Whether the stage's rewind must wait. If so, partitions may have moved in a new epoch.
   *
   * @param staleCovers what the owners cover of the partitions that once had far more saved
   */
  boolean goesOn(RunningStage stage, Map<Integer, Integer> staleCovers) {
    long now = workingState.millis();
    byStage
        .keySet()
        .retainAll(state.all(RunningStage.class).stream().map(RunningStage::id).toList());
    byStage.values().removeIf(old -> now - old.endedAtMillis.orElse(now) > FORGET_MILLIS);
    Search search = byStage.computeIfAbsent(stage.id(), _ -> new Search());
    if (search.byPartition.isEmpty() || search.endedAtMillis.isPresent()) {
      search.waitUntilMillis = now + waitMillis(now - stage.startedAtMillis());
    }
    Map<Integer, NodeId> moves = new TreeMap<>();
    boolean follows = now < search.waitUntilMillis && isOlderStageSearching(stage);
    boolean waits = follows && !staleCovers.isEmpty();
    for (Map.Entry<Integer, Integer> stale : staleCovers.entrySet()) {
      Trials trials = search.byPartition.computeIfAbsent(stale.getKey(), _ -> new Trials());
      note(trials, state.view().placement().get(stale.getKey()), stale.getValue());
      if (follows) {
        continue;
      }
      Optional<NodeIdentity> next = nextUntried(trials, stale.getKey());
      boolean awaited =
          now < search.waitUntilMillis
              && !trials.candidates.stream().allMatch(state.view()::isLive);
      next.or(() -> awaited ? Optional.empty() : revisitBest(trials, stale.getKey()))
          .ifPresent(node -> moves.put(stale.getKey(), node.id()));
      waits |= awaited;
    }
    if (!moves.isEmpty()) {
      move.accept(moves);
    }
    boolean goesOn = waits || !moves.isEmpty();
    search.endedAtMillis =
        goesOn ? OptionalLong.empty() : OptionalLong.of(search.endedAtMillis.orElse(now));
    return goesOn;
  }

  private static long waitMillis(long ageMillis) {
    return Math.clamp(
        ageMillis / AGE_PER_WAIT,
        Math.clamp(ageMillis / 2, 0, RESTART_MILLIS),
        LONGEST_WAIT_MILLIS);
  }

  private boolean isOlderStageSearching(RunningStage stage) {
    return byStage.entrySet().stream()
        .anyMatch(other -> other.getKey() < stage.id() && other.getValue().endedAtMillis.isEmpty());
  }

  /**
   * The usual owner seldom has a checkpoint, and so answers at once. Were it tried after its
   * backup, the backup might have to restore the same checkpoint twice.
   */
  private Optional<NodeIdentity> nextUntried(Trials trials, int partition) {
    NodeId intended = intendedOwner.apply(partition);
    return present(trials)
        .filter(node -> !trials.covers.containsKey(node))
        .min(Comparator.comparing(node -> !node.id().equals(intended)));
  }

  private void note(Trials trials, ReplicaSet replicas, int ownerCovers) {
    trials.candidates.addAll(replicas.formerHolders());
    trials.candidates.addAll(replicas.allHolders());
    state
        .view()
        .findLive(replicas.owner())
        .ifPresent(owner -> trials.covers.put(owner.identity(), ownerCovers));
  }

  /** Among equals it is the node that should own the partition, which saves a handover. */
  private Optional<NodeIdentity> revisitBest(Trials trials, int partition) {
    NodeId owner = state.view().placement().get(partition).owner();
    NodeId intended = intendedOwner.apply(partition);
    return present(trials)
        .filter(trials.covers::containsKey)
        .max(
            Comparator.<NodeIdentity, Integer>comparing(trials.covers::get)
                .thenComparing(node -> node.id().equals(intended))
                .thenComparing(node -> node.id().equals(owner)))
        .filter(best -> !best.id().equals(owner) && trials.revisited.add(best));
  }

  /** The candidates that could own the partition now. */
  private Stream<NodeIdentity> present(Trials trials) {
    List<Member> eligible = fullDisks.eligible();
    return trials.candidates.stream()
        .flatMap(node -> state.view().findLive(node).stream())
        .filter(eligible::contains)
        .map(Member::identity);
  }
}
