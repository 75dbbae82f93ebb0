package org.accrete.storage.upload;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.Manifest;

/** Chooses a host that keeps a part's copies on as many hosts and racks as its replicas would. */
final class StandInChooser {
  private StandInChooser() {}

  /**
   * Stand-ins are drawn among the owners of partitions, so a node is chosen in proportion to its
   * share, and never if it is sick or being drained. The same part draws the same nodes again.
   *
   * @param others the nodes that have the part's other copies, or will
   * @param tried those and all others that have been offered the part
   */
  static Optional<NodeId> choose(
      Manifest manifest,
      Part part,
      NodeId replaced,
      Collection<NodeId> others,
      Collection<NodeId> tried) {
    List<Replicas> placement = manifest.placement();
    Map<NodeId, String> racks = manifest.domains();
    int start = Math.floorMod(Hashing.extend(part.checksum(), part.partition()), placement.size());
    return IntStream.range(start, start + placement.size())
        .mapToObj(partition -> placement.get(partition % placement.size()))
        .filter(replicas -> !replicas.draining())
        .map(Replicas::owner)
        .filter(node -> manifest.hosts().containsKey(node) && !manifest.sick().contains(node))
        .filter(node -> !sharesLabel(manifest.hosts(), node, tried))
        .filter(node ->
            sharesLabel(racks, node, List.of(replaced)) || !sharesLabel(racks, node, others))
        .findFirst();
  }

  private static boolean sharesLabel(
      Map<NodeId, String> labels, NodeId node, Collection<NodeId> others) {
    return others.stream().anyMatch(other -> Objects.equals(labels.get(other), labels.get(node)));
  }
}
