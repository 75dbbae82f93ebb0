package org.accrete.control.data;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.OpenAnswerTable;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.Rewrite;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/**
 * Decides which tables need more than two copies: those of data sets and answers, and those that a
 * load is about to add. Any other table is computed again if it is lost.
 */
public final class ReplicationPolicy {
  private static final int MOST_NAMED = 20;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private long markedVersion = -1;
  private long markedEpoch = -1;

  public ReplicationPolicy(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.replicaTracker = replicaTracker;
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /** Must be called after whatever may change a data set, and before that is committed. */
  public void step() {
    for (LoadEntry load : state.all(LoadEntry.class)) {
      if (load.phase() == LoadEntry.Phase.CLOSING && !load.replacesBlocks()) {
        mark(load.tables());

      } else if (!load.passes().stream().allMatch(state::isIrreplaceable) && hasRoomAtOnce(load)) {
        mark(load.passes());
      }
    }
    for (Rewrite rewrite : state.all(Rewrite.class)) {
      if (state.hasTable(rewrite.id())) {
        mark(List.of(rewrite.id()));
      }
      markAnswers(rewrite.query());
    }
    state.all(OpenAnswerTable.class).forEach(open -> mark(List.of(open.table())));
    if (markedEpoch != state.epoch().number()) {
      // Earlier releases marked no answers, and neither does a cluster that has no cold replicas.
      markedEpoch = state.epoch().number();
      mark(List.copyOf(state.answerTables()));
    }
    if (markedVersion != state.counters().lastVersion()) {
      markedVersion = state.counters().lastVersion();
      state.all(DatasetEntry.class).forEach(dataset -> mark(dataset.tables()));
    }
  }

  public ClusterReport.Copies report() {
    ClusterView view = state.view();
    long placed =
        view.placement().stream()
            .mapToLong(each -> view.hosts(each.allHolders().stream()))
            .min()
            .orElseGet(() -> view.hosts(view.liveIds().stream()));
    int wanted = view.irreplaceableCopies();
    List<ClusterReport.LostRelation> lost = lostRelations();
    return new ClusterReport.Copies(
        wanted,
        (int) Math.min(wanted, placed),
        replicaTracker.incomplete(),
        lost,
        Stream.of(describe(lost), oneRack(), fullDisk(), lostAnswers())
            .flatMap(Optional::stream)
            .toList());
  }

  private List<ClusterReport.LostRelation> lostRelations() {
    Set<Long> lost = replicaTracker.lastReportedUnavailable();
    return state.all(DatasetEntry.class).stream()
        .flatMap(dataset ->
            dataset.relations().stream()
                .filter(stored -> !Collections.disjoint(lost, stored.allTables()))
                .map(stored -> new ClusterReport.LostRelation(dataset.name(), stored.name())))
        .toList();
  }

  private Optional<String> describe(List<ClusterReport.LostRelation> lost) {
    if (lost.isEmpty()) {
      return Optional.empty();
    }
    String names =
        lost.stream()
                .limit(MOST_NAMED)
                .map(each -> each.relation() + " in data set " + each.dataset())
                .collect(Collectors.joining(", "))
            + (lost.size() > MOST_NAMED
                ? " and " + (lost.size() - MOST_NAMED) + " more relations"
                : "");
    return Optional.of(
        state.members().stream().map(Member::id).allMatch(state.view()::isWell)
            ? "data is lost: no node has a copy of part of %s. Load it again with --replace, or restore a backup"
                .formatted(names)
            : "data is lost unless a node that is down or sick returns with it (%s): part of %s"
                .formatted(replicaTracker.describeDownNodes(), names));
  }

  /** Copies on too few hosts are reported as such. */
  private Optional<String> oneRack() {
    ClusterView view = state.view();
    return view.placement().stream()
        .map(ReplicaSet::allHolders)
        .filter(holders ->
            view.spansDomains() && view.domains(holders) == 1 && view.hosts(holders.stream()) > 1)
        .findFirst()
        .flatMap(holders -> view.findLive(holders.getFirst()))
        .map(owner ->
            ("some data has every copy in %s, since no node of another rack is up and has room;"
                    + " start one, or drain the nodes that will not return")
                .formatted(owner.failureDomain()));
  }

  private Optional<String> fullDisk() {
    return replicaTracker
        .nodeWithoutRoom()
        .map(node ->
            "node "
                + node
                + " lacks copies, and its disk is nearly full; drop data sets or add nodes");
  }

  /** An answer is kept in case one of its holders returns. */
  private Optional<String> lostAnswers() {
    Set<Part> parts = replicaTracker.lostParts();
    Set<Long> tables = replicaTracker.lastReportedUnavailable();
    Set<Long> lost = new TreeSet<>();
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      if (outcome.slices().anyMatch(slice -> parts.contains(slice.part()))
          || !Collections.disjoint(tables, outcome.answers().values())) {
        lost.add(outcome.query());
      }
    }
    for (ArchivedQueries archive : state.all(ArchivedQueries.class)) {
      if (parts.contains(archive.records().part())) {
        archive.queries().forEach(lost::add);
      }
      archive.staged().stream()
          .filter(each -> tables.contains(each.table()))
          .forEach(each -> lost.add(each.query()));
    }
    List<String> queries = lost.stream().map(String::valueOf).toList();
    return queries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("part of the answer is on no live node for these queries: %s. If no holder will"
                    + " return, delete each with `accrete drop --query ID`")
                .formatted(String.join(", ", queries)));
  }

  /**
   * Whether the disks can hold all the copies of a load's tables beside its blocks. If not, the
   * last copy waits for the commit, which deletes those.
   */
  private boolean hasRoomAtOnce(LoadEntry load) {
    List<NodeId> nodes = state.view().liveIds();
    double rawBytes =
        load.passes().stream()
            .flatMap(pass -> state.get(PassEntry.class, pass).inputs().stream())
            .map(state::table)
            .mapToDouble(
                each -> (double) each.statistics().rows() * each.types().size() * Long.BYTES)
            .sum();
    double neededBytes = rawBytes * (state.view().irreplaceableCopies() + 1) / nodes.size();
    return nodes.stream()
        .flatMap(node -> replicaTracker.disk(node).stream())
        .allMatch(disk -> disk.freeBytes() > neededBytes);
  }

  private void markAnswers(long query) {
    state
        .find(QueryOutcome.class, query)
        .ifPresent(done -> mark(List.copyOf(done.answers().values())));
  }

  private void mark(List<Long> tables) {
    for (long table : tables) {
      if (!state.isIrreplaceable(table)) {
        workingState.put(new IrreplaceableTable(table));
        if (state.hasTable(table)) {
          // Cold replicas that have reported that they lack nothing now lack this table.
          workingState.put(state.epoch().nextReportVersion());
        }
      }
    }
  }
}
