package org.accrete.control.leadership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
    FileReport ofOwner = reports.get(state.view().placement().get(partition).owner());
    return hasItsParts(node, partition)
        && hasCheckpoints(node, partition, lastStage)
        && (ofOwner == null || isCheckpointed(ofOwner, partition, lastStage));
  }

  /** Whether the backup has those checkpoints, whatever parts it lacks. */
  public boolean hasCheckpoints(NodeId node, int partition, long lastStage) {
    return hasReported(node, report -> isCheckpointed(report, partition, lastStage));
  }

  private static boolean isCheckpointed(FileReport report, int partition, long lastStage) {
    return report.uncheckpointed().getOrDefault(partition, Long.MAX_VALUE) > lastStage;
  }

  /**
   * Whether the node has its parts of the partition, but for lost ones of data sets and answers.
   */
  public boolean isWhole(NodeId node, int partition) {
    return hasReported(node, report -> !report.repairing().contains(partition));
  }

  /**
   * Whether a healthy cold replica may be fetching a table that it knows from this report version,
   * and stand-ins do not make up for that.
   */
  public boolean isFetchedCold(long table, long sinceVersion) {
    Map<Part, List<NodeId>> standIns = standIns(table);
    return partsToCheck(table)
        .anyMatch(part -> lacksACopy(part, standIns.getOrDefault(part, List.of()), sinceVersion));
  }

  private boolean lacksACopy(Part part, List<NodeId> standIns, long sinceVersion) {
    ClusterView view = state.view();
    ReplicaSet replicaSet = view.placement().get(view.partitionOf(part));
    List<NodeId> notAwaited =
        replicaSet.cold().stream().filter(node -> !isAwaited(node, part, sinceVersion)).toList();
    boolean awaitsCold = notAwaited.size() < replicaSet.cold().size();
    if (standIns.isEmpty()) {
      return awaitsCold;
    }
    // One stand-in must not count for both a backup and a cold replica.
    List<NodeId> holding = holding(replicaSet, part);
    return (awaitsCold || !view.areSpreadEnough(holding, replicaSet.holders(), view.copies()))
        && !view.areSpreadEnough(
            Stream.of(holding, notAwaited, standIns).flatMap(List::stream).toList(),
            replicaSet.allHolders(),
            view.irreplaceableCopies());
  }

  private boolean isAwaited(NodeId cold, Part part, long sinceVersion) {
    FileReport report = reports.get(cold);
    return state.view().isWell(cold)
        && (report == null
            || report.reportVersion() < sinceVersion
            || (report.fetchingCold().contains(part.table())
                && report.standIns().mayLack(part)
                && !report.unavailable().contains(part.table())));
  }

  /** A node that is being drained may be stopped at any moment, so its copies do not count. */
  private Map<Part, List<NodeId>> standIns(long table) {
    Map<Part, List<NodeId>> standIns = new HashMap<>();
    for (FileReport report : reports.values()) {
      for (Part part : report.standIns().held()) {
        if (part.table() == table
            && isCurrent(report)
            && state.view().findLive(report.node()).filter(node -> !node.draining()).isPresent()) {
          standIns.computeIfAbsent(part, _ -> new ArrayList<>()).add(report.node());
        }
      }
    }
    return standIns;
  }

  /** The parts that are on no live node, by each node's last report. */
  public Set<Part> lostParts() {
    return reports.values().stream()
        .flatMap(report -> report.lost().stream())
        .collect(Collectors.toSet());
  }

  /** Whether every part of the table would survive the loss of a host, or of a rack. */
  public boolean isSafe(long table) {
    Map<Part, List<NodeId>> standIns = standIns(table);
    return !state.uncopiedTables().contains(table)
        && partsToCheck(table)
            .allMatch(part -> isSafe(part, standIns.getOrDefault(part, List.of())));
  }

  /** Stand-ins count only beside the owner, or the next reader would wait for it. */
  private boolean isSafe(Part part, List<NodeId> standIns) {
    ClusterView view = state.view();
    ReplicaSet replicaSet = view.placement().get(view.partitionOf(part));
    List<NodeId> holding = new ArrayList<>(holding(replicaSet, part));
    if (holding.contains(replicaSet.owner())) {
      holding.addAll(standIns);
    }
    return view.areSpreadEnough(holding, replicaSet.holders(), view.copies());
  }

  /** Whether every part of the table is with one of its partition's holders. */
  public boolean isAvailable(long table) {
    ClusterView view = state.view();
    return partsToCheck(table)
        .noneMatch(part -> holding(view.placement().get(view.partitionOf(part)), part).isEmpty());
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

  /** Without stand-ins, reports say the same of all parts of a partition, so one is enough. */
  private Stream<Part> partsToCheck(long table) {
    Set<Integer> partitions = new HashSet<>();
    boolean differ = reports.values().stream().anyMatch(each -> each.standIns().concerns(table));
    return state.parts(table).stream()
        .filter(part -> differ || partitions.add(state.view().partitionOf(part)));
  }

  /** Those of the partition's owner and backups that have the part. */
  private List<NodeId> holding(ReplicaSet replicaSet, Part part) {
    Predicate<FileReport> hasParts =
        report ->
            !report.lacking().contains(part.table())
                || !report.partial().contains(replicaSet.partition())
                || !report.standIns().mayLack(part);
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
