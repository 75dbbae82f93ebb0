package org.accrete.control.leadership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;

/**
 * What the leader knows of where parts are. Only reports of the current report version count, so
 * nothing is called safe on the word of a node that has since been lost, restarted or given other
 * partitions.
 */
public final class ReplicaTracker {
  private final Catalogue state;
  private final Map<NodeId, FileReport> reports = new TreeMap<>();
  private final Map<NodeId, Set<Long>> unavailableByNode = new TreeMap<>();

  private long reportVersion;

  public ReplicaTracker(Catalogue state) {
    this.state = state;
  }

  public void record(FileReport report) {
    reports.put(report.node(), report);

    if (!isCurrent(report) || report.lost().isEmpty()) {
      unavailableByNode.remove(report.node());
    } else {
      unavailableByNode.put(report.node(), report.unavailable());
    }
  }

  /** Forgets a node whose disk may no longer be what it reported. */
  public void forget(NodeId node) {
    reports.remove(node);
  }

  /** The node's disk when it last reported, however long ago. */
  public Optional<DiskUsage> disk(NodeId node) {
    return Optional.ofNullable(reports.get(node)).map(FileReport::disk);
  }

  /** Whether the node has reported at all since it was admitted. */
  public boolean knows(NodeId node) {
    return reports.containsKey(node);
  }

  /** Whether the node had the whole partition when it last reported, however long ago. */
  public boolean hadAllParts(NodeId node, int partition) {
    FileReport report = reports.get(node);
    return report != null && !report.partial().contains(partition);
  }

  /** Whether the node has all of the partition that can be had. */
  public boolean hasItsParts(NodeId node, int partition) {
    return hasReported(
        node,
        report ->
            !report.partial().contains(partition)
                || report.unavailable().containsAll(report.lacking()));
  }

  /** Whether it also has the partition's checkpoints, of the running stages up to this one. */
  public boolean couldTakeOver(NodeId node, int partition, long lastStage) {
    return hasItsParts(node, partition) && hasCheckpoints(node, partition, lastStage);
  }

  /** Whether the backup has those checkpoints, whatever parts it lacks. */
  public boolean hasCheckpoints(NodeId node, int partition, long lastStage) {
    return hasReported(
        node,
        report -> report.uncheckpointed().getOrDefault(partition, Long.MAX_VALUE) > lastStage);
  }

  /**
   * Whether the node has its parts of the partition, but for lost ones of data sets and answers.
   */
  public boolean isWhole(NodeId node, int partition) {
    return hasReported(node, report -> !report.repairing().contains(partition));
  }

  /**
   * Whether a healthy cold replica may be fetching a table that it knows from this report version.
   */
  public boolean isFetchedCold(long table, long sinceVersion) {
    return replicaSetsOf(table)
        .flatMap(each -> each.cold().stream())
        .filter(state.view()::isWell)
        .map(reports::get)
        .anyMatch(report ->
            report == null
                || report.reportVersion() < sinceVersion
                || (report.fetchingCold().contains(table)
                    && !report.unavailable().contains(table)));
  }

  /** The parts that are on no live node, by each node's last report. */
  public Set<Part> lostParts() {
    return reports.values().stream()
        .flatMap(report -> report.lost().stream())
        .collect(Collectors.toSet());
  }

  /** Whether every part of the table would survive the loss of a host, or of a rack. */
  public boolean isSafe(long table) {
    ClusterView view = state.view();
    return !state.uncopiedTables().contains(table)
        && replicaSetsOf(table)
            .allMatch(
                each -> view.areSpreadEnough(holding(each, table), each.holders(), view.copies()));
  }

  /** Whether every part of the table is with one of its partition's holders. */
  public boolean isAvailable(long table) {
    return replicaSetsOf(table).noneMatch(each -> holding(each, table).isEmpty());
  }

  public boolean haveOwnersReported() {
    return state.view().placement().stream().allMatch(each -> hasReported(each.owner(), _ -> true));
  }

  /** The parts of the table that their owners may lack. */
  public List<Part> lackedByOwners(long table) {
    return state.parts(table).stream()
        .filter(part -> {
          int partition = state.view().partitionOf(part);
          return hasReported(
              state.view().placement().get(partition).owner(),
              report -> report.lacking().contains(table) && report.partial().contains(partition));
        })
        .toList();
  }

  /** How many partitions lack a copy that the live nodes could hold. */
  public int underReplicated() {
    return countLacking(FileReport::repairing);
  }

  /** The same, with those that lack only lost parts. */
  public int incomplete() {
    return countLacking(FileReport::partial);
  }

  private int countLacking(Function<FileReport, Set<Integer>> lacking) {
    return (int)
        state.view().placement().stream()
            .filter(each ->
                !hasEveryCopy(
                    each,
                    node ->
                        hasReported(
                            node, report -> !lacking.apply(report).contains(each.partition()))))
            .count();
  }

  /** The tables of which some part is on no live node. */
  public Set<Long> unavailable() {
    followReportVersion();
    Set<Long> tables = new TreeSet<>();
    unavailableByNode.values().forEach(tables::addAll);
    return tables;
  }

  /** The same by each node's last report, however old, so that a status does not waver. */
  public Set<Long> lastReportedUnavailable() {
    Set<Long> tables = new TreeSet<>();
    reports.values().forEach(report -> tables.addAll(report.unavailable()));
    return tables;
  }

  /** Why some node cannot store the copies that it should have, if that is so. */
  public Optional<String> diskFault() {
    return diskFault(_ -> true);
  }

  /** The same, for only some disks. */
  public Optional<String> diskFault(Predicate<DiskUsage> counts) {
    return reports.values().stream()
        .filter(report -> counts.test(report.disk()))
        .filter(report -> isCurrent(report) && !report.lacking().isEmpty())
        .flatMap(report ->
            report
                .disk()
                .refusal()
                .map(fault -> "node " + report.node() + " cannot store its copies: " + fault)
                .stream())
        .findFirst();
  }

  /** Whether the node lacks copies, and is too full to take those that nobody waits for. */
  public boolean lacksRoom(NodeId node) {
    FileReport report = reports.get(node);
    return report != null && !report.partial().isEmpty() && !report.disk().hasRoomToSpare();
  }

  public Optional<NodeId> nodeWithoutRoom() {
    return reports.keySet().stream().filter(this::lacksRoom).findFirst();
  }

  /** Names one live node whose tables and log exceed their limit, if any do. */
  public List<String> diskLimitWarnings() {
    return state.view().liveIds().stream()
        .filter(node -> disk(node).filter(DiskUsage::isOverLimit).isPresent())
        .limit(1)
        .map(node ->
            "node "
                + node
                + " holds more than its --disk allows, and can store nothing; drop data sets or"
                + " queries, or give it more --disk")
        .toList();
  }

  /** What is missing, for a user who is waiting for a table to be safe or available. */
  public String describeDownNodes() {
    List<String> down =
        state.members().stream()
            .filter(member -> !member.live())
            .map(member -> member.id().address())
            .toList();
    String named = String.join(", ", down.subList(0, Math.min(down.size(), 8)));
    return down.isEmpty() ? "no node is down" : "down: " + named + (down.size() > 8 ? ", ..." : "");
  }

  private boolean hasEveryCopy(ReplicaSet replicaSet, Predicate<NodeId> isWhole) {
    ClusterView view = state.view();
    return areWhole(replicaSet.holders(), isWhole, view.copies())
        && areWhole(replicaSet.allHolders(), isWhole, view.irreplaceableCopies());
  }

  private boolean areWhole(List<NodeId> holders, Predicate<NodeId> isWhole, int copies) {
    List<NodeId> whole = holders.stream().filter(isWhole).toList();
    return state.view().areSpreadEnough(whole, holders, copies);
  }

  private Stream<ReplicaSet> replicaSetsOf(long table) {
    ClusterView view = state.view();
    return state.parts(table).stream().map(view::partitionOf).distinct().map(view.placement()::get);
  }

  /** Those of the partition's owner and backups that have its parts of the table. */
  private List<NodeId> holding(ReplicaSet replicaSet, long table) {
    Predicate<FileReport> hasParts =
        report ->
            !report.lacking().contains(table) || !report.partial().contains(replicaSet.partition());
    return replicaSet.holders().stream()
        .filter(node -> state.view().isLive(node) && hasReported(node, hasParts))
        .toList();
  }

  private boolean hasReported(NodeId node, Predicate<FileReport> claim) {
    FileReport report = reports.get(node);
    return report != null && isCurrent(report) && claim.test(report);
  }

  private boolean isCurrent(FileReport report) {
    followReportVersion();
    return report.reportVersion() == reportVersion;
  }

  private void followReportVersion() {
    if (reportVersion != state.epoch().reportVersion()) {
      reportVersion = state.epoch().reportVersion();
      unavailableByNode.clear();
    }
  }
}
