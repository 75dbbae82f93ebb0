package org.accrete.runtime.recovery;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * A partition's backups beyond the main one, which only prepare a handover. One that refuses a
 * checkpoint, or takes much longer over it than the main backup, is left behind, so that firing
 * does not pause for it. The runs that were on their way to it still go, and it joins a new stream
 * once it has them. It cannot know that its checkpoint grows old, so the owner holds up the
 * handover.
 */
final class FurtherBackups {

  /** Each time that it is left behind adds as much again. */
  private static final long REST_NANOS = 10_000_000_000L;

  /** A node that is to take several partitions may keep up with one at a time. */
  private static final int TURNS = 7;

  private record Absence(long untilNanos, Optional<RunCopies> copies) {}

  private final long staggerNanos;
  private final Map<NodeId, Absence> behind = new LinkedHashMap<>();

  /** Those that have been left behind, and have confirmed no recent checkpoint since. */
  private final Set<NodeId> stale = new HashSet<>();

  private List<NodeId> placed = List.of();
  private Optional<NodeId> main = Optional.empty();
  private int timesLeft;

  /** How long this checkpoint has waited for other backups, when the main one had all of it. */
  private long heldUpNanos;

  private long lookedNanos;

  FurtherBackups(int partition) {
    staggerNanos = partition % TURNS * REST_NANOS / TURNS;
  }

  /** Takes all the backups, the main one first. */
  void follow(List<NodeId> backups) {
    main = backups.stream().findFirst();
    placed = backups.stream().skip(1).toList();
    for (NodeId node : List.copyOf(behind.keySet())) {
      if (!placed.contains(node)) {
        Optional.ofNullable(behind.remove(node))
            .flatMap(Absence::copies)
            .ifPresent(RunCopies::cancel);
      }
    }
    stale.retainAll(backups);
    timesLeft = placed.isEmpty() ? 0 : timesLeft;
  }

  boolean contains(NodeId node) {
    return placed.contains(node);
  }

  void caughtUp(Set<NodeId> nodes) {
    stale.removeAll(nodes);
  }

  boolean anyIsStale() {
    return !stale.isEmpty();
  }

  void beginCheckpoint(long nowNanos) {
    heldUpNanos = 0;
    lookedNanos = nowNanos;
  }

  /** Takes the backups that the checkpoint is waiting for now, and says which to leave behind. */
  List<NodeId> laggards(List<NodeId> awaited, long patienceNanos, long nowNanos) {
    boolean isHeldUp = !awaited.isEmpty() && main.filter(awaited::contains).isEmpty();
    heldUpNanos += isHeldUp ? nowNanos - lookedNanos : 0;
    lookedNanos = nowNanos;
    return isHeldUp && heldUpNanos > patienceNanos
        ? awaited.stream().filter(placed::contains).toList()
        : List.of();
  }

  void leaveBehind(NodeId node, Optional<RunCopies> copies, long nowNanos) {
    stale.add(node);
    behind.put(node, new Absence(nowNanos + ++timesLeft * (REST_NANOS + staggerNanos), copies));
  }

  void readmitIfDue(long nowNanos) {
    behind
        .values()
        .removeIf(each ->
            nowNanos - each.untilNanos() >= 0
                && each.copies().filter(RunCopies::isUnderWay).isEmpty());
  }

  Set<NodeId> leftBehind() {
    return behind.keySet();
  }
}
