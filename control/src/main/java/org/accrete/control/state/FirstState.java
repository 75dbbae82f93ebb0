package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;

/** The state that a cluster's log begins with. Only an operator's command makes one. */
public final class FirstState {
  /** A recovered cluster skips at least so many queries and versions, to a round number. */
  private static final long GAP = 1_000_000;

  private static final long TABLE_GAP = 1L << 32;

  private FirstState() {}

  public static LogEntry ofNewCluster(long cluster) {
    return begin(cluster, 1, ClusterTime.ORIGIN, new Catalogue());
  }

  /**
   * Keeps what another cluster's last known state holds. That cluster may have gone further, and
   * nodes and clients may hold the tables, queries and versions that it numbered then. So the
   * numbers jump, and those of tables by a random amount, in case one log is recovered twice.
   */
  public static LogEntry recoveredFrom(LogEntry last, long cluster, List<NodeId> coordinators) {
    Catalogue state = new Catalogue();
    state.apply(last.edits());
    IdCounters used = state.counters();
    state.put(
        new IdCounters(
            used.nextTable() + TABLE_GAP + Math.floorMod(cluster, TABLE_GAP),
            farBeyond(used.nextQuery()),
            farBeyond(used.lastVersion())));
    Map<String, Long> soughtBefore =
        state
            .find(LostDecisions.class, 0)
            .map(earlier -> earlier.stillSought(state.all(DatasetEntry.class)))
            .orElse(Map.of());
    state.put(
        new LostDecisions(
            used.nextTable(),
            state.counters().nextTable(),
            state.counters().lastVersion(),
            List.of(),
            soughtBefore));
    state.all(HistoryConflict.class).forEach(conflict -> state.remove(conflict.key()));
    onlyHost(state, coordinators).ifPresent(host -> confineTo(host, state));
    return begin(cluster, last.version() + 1, last.time(), state);
  }

  /** The members that a cluster with these coordinators would keep out, being on one host. */
  public static List<NodeId> keptOut(LogEntry last, List<NodeId> coordinators) {
    Catalogue state = new Catalogue();
    state.apply(last.edits());
    return onlyHost(state, coordinators).stream()
        .flatMap(host -> liveElsewhere(host, state))
        .map(Member::id)
        .toList();
  }

  private static Optional<String> onlyHost(Catalogue state, List<NodeId> coordinators) {
    List<String> hosts = coordinators.stream().map(state::hostOf).distinct().toList();
    return hosts.stream().findAny().filter(_ -> hosts.size() == 1);
  }

  private static Stream<Member> liveElsewhere(String host, Catalogue state) {
    return state.view().live().stream().filter(member -> !member.host().equals(host));
  }

  private static long farBeyond(long number) {
    return (number / GAP + 2) * GAP;
  }

  private static void confineTo(String host, Catalogue state) {
    Epoch epoch = state.epoch();
    state.put(new Epoch(epoch.number(), epoch.leader(), epoch.reportVersion(), false));
    liveElsewhere(host, state).forEach(member -> state.put(member.evicted()));
  }

  /**
   * The history names no build, so the first leader discards plans and indexes as after an upgrade.
   * Checkpoints of decisions that were lost are then never restored.
   */
  private static LogEntry begin(long cluster, long version, ClusterTime time, Catalogue state) {
    state.put(new ClusterHistory(cluster, "", List.of(new ClusterHistory.Term(cluster, version))));
    return new LogEntry(version, cluster, time, state.everything());
  }
}
