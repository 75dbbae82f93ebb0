package org.accrete.storage;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.base.table.Part;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders.Replicas;

/** Answers questions about the latest manifest. */
final class Ledger {
  /** One table's parts, split by partition only for the partitions that this node asks about. */
  private record Listing(List<Part> parts, Map<Integer, Set<Part>> byPartition) {}

  private final NodeId self;
  private final Map<Long, Listing> listings = new HashMap<>();
  private Manifest manifest = Manifest.UNKNOWN;
  private Set<Integer> placed = Set.of();

  Ledger(NodeId self) {
    this.self = self;
  }

  Manifest manifest() {
    return manifest;
  }

  void update(Manifest next) {
    manifest = next;
    listings.entrySet().removeIf(old -> !old.getValue().parts().equals(partsOf(old.getKey())));
    placed = new LinkedHashSet<>();
    IntStream.range(0, next.placement().size()).filter(this::owns).forEach(placed::add);
    for (int partition = 0; partition < next.placement().size(); partition++) {
      if (next.placement().get(partition).followers().contains(self)) {
        placed.add(partition);
      }
    }
  }

  /** The partitions that this node should hold, those that it owns first. */
  Set<Integer> placed() {
    return placed;
  }

  boolean owns(int partition) {
    return exists(partition) && manifest.placement().get(partition).owner().equals(self);
  }

  boolean isUp(NodeId node) {
    return manifest.hosts().containsKey(node);
  }

  Set<Part> committed(long table, int partition) {
    if (!manifest.committed().containsKey(table)) {
      return Set.of();
    }
    Listing listing =
        listings.computeIfAbsent(table, _ -> new Listing(partsOf(table), new HashMap<>()));
    return listing
        .byPartition()
        .computeIfAbsent(
            partition,
            _ ->
                listing.parts().stream()
                    .filter(part -> part.partition() == partition)
                    .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  boolean isCommitted(Part part) {
    return committed(part.table(), part.partition()).contains(part);
  }

  /** Once true, true by every later manifest too. An id that is news to us is never dead. */
  boolean isDead(Part part) {
    return part.table() < manifest.nextTable()
        && !manifest.open().contains(part.table())
        && !isCommitted(part);
  }

  /** The partition's owner and followers that are up. */
  List<NodeId> replicas(int partition) {
    if (!exists(partition)) {
      return List.of();
    }
    Replicas replicas = manifest.placement().get(partition);
    return Stream.concat(Stream.of(replicas.owner()), replicas.followers().stream())
        .filter(this::isUp)
        .distinct()
        .toList();
  }

  /** The replicas that a new part must reach. Further followers catch up by repair. */
  List<NodeId> keepers(int partition) {
    List<NodeId> replicas = replicas(partition);
    int count = Math.min(2, replicas.size());
    while (count < replicas.size() && !spanEnoughHosts(replicas.subList(0, count))) {
      count++;
    }
    return replicas.subList(0, count);
  }

  boolean spanEnoughHosts(Collection<NodeId> nodes) {
    return nodes.stream().filter(this::isUp).map(manifest.hosts()::get).distinct().count()
        >= manifest.copies();
  }

  private boolean exists(int partition) {
    return partition >= 0 && partition < manifest.placement().size();
  }

  private List<Part> partsOf(long table) {
    return manifest.committed().getOrDefault(table, List.of());
  }
}
