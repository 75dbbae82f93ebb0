package org.accrete.control.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * The cluster as its leader sees it.
 *
 * @param partitions 0 until the first table is made
 * @param underReplicated partitions that lack a verified copy which the live hosts could hold
 * @param redundant false if the cluster has only ever had one host
 * @param moving partitions that are being handed to another node, to even out the load
 */
public record ClusterReport(
    long epoch,
    int partitions,
    int underReplicated,
    int moving,
    boolean redundant,
    Copies copies,
    List<NodeStatus> nodes,
    Coordination coordination) {

  /**
   * Whether a node is sick, a copy or a vote is missing, or one of several hosts has every copy of
   * the log.
   */
  public boolean degraded() {
    return underReplicated > 0
        || nodes.stream().anyMatch(node -> node.sickness().isPresent())
        || copies.possible() < copies.wanted()
        || !copies.warnings().isEmpty()
        || coordination.voting() < coordination.coordinators()
        || (redundant && coordinatorsHosts().stream().distinct().count() == 1);
  }

  /** Why the loss of some one host or rack would be too much for this cluster, if it would. */
  public Optional<String> redundancyWarning() {
    if (!redundant) {
      return Optional.of(
          "This cluster has one host, so it has no redundancy: if that is lost, so is the data.");
    }
    List<String> hosts = coordinatorsHosts();
    return withHalfOf(hosts)
        .map(host ->
            Collections.frequency(hosts, host) == hosts.size()
                ? "Every coordinator is on " + host + ", so the data cannot survive its loss."
                : "The data survives the loss of a host, but queries would wait for its return."
                    + " With coordinators on three hosts they go on.")
        .or(this::rackWarning);
  }

  private Optional<String> rackWarning() {
    return withHalfOf(nodes.stream().filter(NodeStatus::coordinator).map(NodeStatus::rack).toList())
        .filter(
            rack -> !rack.isEmpty() && !nodes.stream().map(NodeStatus::rack).allMatch(rack::equals))
        .map(rack ->
            "The rack %s has half or more of the coordinators, so queries would wait for its return. With three racks they go on."
                .formatted(rack));
  }

  private static Optional<String> withHalfOf(List<String> places) {
    return places.stream()
        .filter(place -> 2 * Collections.frequency(places, place) >= places.size())
        .findFirst();
  }

  /**
   * For the operator: copies that cannot be made, sick nodes, and then the coordinators' warnings.
   */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(copies.warnings());
    nodes.forEach(node -> node.sickness().ifPresent(found -> warnings.add(warning(node, found))));
    warnings.addAll(coordination.warnings());
    return warnings;
  }

  private static String warning(NodeStatus node, Sickness sickness) {
    return "node %s on host %s is sick: %s. %s"
        .formatted(
            node.id(),
            node.host(),
            sickness.reason(),
            sickness.relieved()
                ? "The others do its work until it recovers"
                : "Queries wait for it. If that lasts, the cluster cannot spare it; mend it, or add"
                    + " a node");
  }

  private List<String> coordinatorsHosts() {
    return nodes.stream().filter(NodeStatus::coordinator).map(NodeStatus::host).toList();
  }

  /**
   * The copies of loaded and saved data.
   *
   * @param wanted what the operator asked for, or the number of hosts if that is less
   * @param possible less than that while too few hosts are up and have room
   * @param incomplete how many partitions lack a copy, even one that no live node can supply
   * @param warnings why some copy will not be made until the operator acts
   */
  public record Copies(
      int wanted, int possible, int incomplete, List<LostRelation> lost, List<String> warnings) {}

  /** A stored relation of which some part is on no live node. */
  public record LostRelation(String dataset, String relation) {}

  /**
   * The state of the coordinators.
   *
   * @param warnings for the operator: coordinators that cannot vote, and nodes that are kept out or
   *     over their {@code --disk}
   */
  public record Coordination(
      String clusterId, int coordinators, int voting, List<String> warnings) {}

  /**
   * One node.
   *
   * @param rack empty if it has none
   * @param owned the partitions that it owns
   * @param held how many it keeps files of; a draining node may be stopped when this is 0, it is no
   *     coordinator, and nothing is under-replicated
   */
  public record NodeStatus(
      NodeId id,
      String host,
      String rack,
      long pid,
      String dataDirectory,
      int workers,
      State state,
      boolean coordinator,
      boolean leader,
      boolean draining,
      List<Integer> owned,
      int held,
      Optional<Sickness> sickness) {}

  /**
   * A node is joining from when it is heard until it has checked its files, and can vote if it is a
   * coordinator.
   */
  public enum State {
    UP,
    JOINING,
    DOWN
  }
}
