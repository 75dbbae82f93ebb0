package org.accrete.storage.manifest;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;

/** Answers questions about the latest manifest. */
public final class ManifestView {
  /** A shorter list is searched each time, since its listings would take many times its size. */
  private static final int FEWEST_LISTED_PARTS = 64;

  private final NodeId self;

  /** By table and partition, for only the partitions that this node has asked about. */
  private final Map<Long, Map<Integer, Set<Part>>> listings = new HashMap<>();

  private Manifest manifest = Manifest.UNKNOWN;
  private volatile long keptBelow;
  private Set<Integer> placed = Set.of();
  private Set<Integer> placedCold = Set.of();

  public ManifestView(NodeId self) {
    this.self = self;
  }

  public Manifest manifest() {
    return manifest;
  }

  /** Returns the tables of which this node may now have to hold other parts than before. */
  public Set<Long> update(Manifest next) {
    Manifest previous = manifest;
    manifest = next;
    Set<Long> changed = new TreeSet<>();
    addDifferences(previous, next, changed);
    addDifferences(next, previous, changed);
    changed.forEach(listings::remove);
    if (!next.staged().equals(previous.staged())) {
      changed.addAll(previous.staged());
      changed.addAll(next.staged());
    }
    next.irreplaceable().stream()
        .filter(table -> !previous.irreplaceable().contains(table))
        .forEach(changed::add);
    if (next.placement().size() != previous.placement().size()) {
      listings.clear();
    }
    if (!next.placement().equals(previous.placement())) {
      placed = new TreeSet<>();
      placedCold = new TreeSet<>();
      for (int partition = 0; partition < next.placement().size(); partition++) {
        if (owns(partition) || next.placement().get(partition).backups().contains(self)) {
          placed.add(partition);
        } else if (next.placement().get(partition).cold().contains(self)) {
          placedCold.add(partition);
        }
      }
      changed.addAll(next.committed().keySet());
    }
    return changed;
  }

  /** The partitions of which this node is the owner or a backup. */
  public Set<Integer> placed() {
    return placed;
  }

  /** The partitions of which this node is a cold replica. */
  public Set<Integer> placedCold() {
    return placedCold;
  }

  public boolean isIrreplaceable(long table) {
    return manifest.irreplaceable().contains(table);
  }

  /** The committed parts that this node owns, of the tables that have become irreplaceable. */
  public List<Part> ownedOfTablesMarkedSince(Manifest previous) {
    return manifest.irreplaceable().stream()
        .filter(table -> !previous.irreplaceable().contains(table))
        .sorted()
        .flatMap(table ->
            placed.stream()
                .filter(this::owns)
                .flatMap(partition -> committed(table, partition).stream()))
        .toList();
  }

  public int partitionOf(Part part) {
    return part.partitionAmong(manifest.placement().size());
  }

  public boolean owns(int partition) {
    return exists(partition) && manifest.placement().get(partition).owner().equals(self);
  }

  public boolean isUp(NodeId node) {
    return manifest.hosts().containsKey(node);
  }

  public boolean isSick(NodeId node) {
    return manifest.sick().contains(node);
  }

  public Set<Part> committed(long table, int partition) {
    List<Part> parts = manifest.committed().get(table);
    if (parts == null) {
      return Set.of();
    } else if (parts.size() < FEWEST_LISTED_PARTS) {
      return inPartition(parts, partition);
    }
    return listings
        .computeIfAbsent(table, _ -> new HashMap<>())
        .computeIfAbsent(partition, _ -> inPartition(parts, partition));
  }

  /** In their order. Most partitions have one part or none, and those sets are the smallest. */
  private Set<Part> inPartition(List<Part> parts, int partition) {
    List<Part> found = parts.stream().filter(part -> partitionOf(part) == partition).toList();
    return found.size() < 2 ? Set.copyOf(found) : new LinkedHashSet<>(found);
  }

  /** A load's block can have the ordinal of a run, as half of a restore's do. */
  public boolean isTemporaryRun(Part part) {
    return TemporaryRuns.contains(part) && !isCommitted(part);
  }

  public Protection protection(Part part) {
    if (isTemporaryRun(part)) {
      // Only a backup's copy is ever restored.
      return owns(partitionOf(part)) ? Protection.NONE : Protection.FSYNC;
    }
    return isStaged(part) ? Protection.NONE : Protection.FSYNC_AND_PARITY;
  }

  /** Whether this node keeps the part, as its partition's owner or backup. */
  public boolean keeps(Part part) {
    return isStaged(part) ? owns(partitionOf(part)) : placed.contains(partitionOf(part));
  }

  /** Whether this node keeps the part, as a cold replica. */
  public boolean keepsCold(Part part) {
    return isIrreplaceable(part.table()) && placedCold.contains(partitionOf(part));
  }

  /** Whether a copy on this node is wanted, and not left over from another placement. */
  public boolean isPlacedHere(Part part) {
    return placed.contains(partitionOf(part)) || keepsCold(part);
  }

  /** Whether the part's one copy is with its partition's owner. */
  public boolean isStaged(Part part) {
    return manifest.staged().contains(part.table());
  }

  public boolean isCommitted(Part part) {
    return committed(part.table(), partitionOf(part)).contains(part);
  }

  /** Once true, true by every later manifest too. An id that is news to us is never dead. */
  public boolean isDead(Part part) {
    return part.table() < manifest.nextTable()
        && !manifest.open().contains(part.table())
        && !isCommitted(part);
  }

  /** Spares the dead files of tables with lower ids. Safe for any thread. */
  public void keepBelow(long table) {
    keptBelow = table;
  }

  public boolean keepsDeadFiles() {
    return keptBelow > 0;
  }

  /** Whether the part is dead, but a recovered cluster keeps its files, and may read them. */
  public boolean isKeptDead(Part part) {
    return part.table() < keptBelow && isDead(part);
  }

  /** Whether the part is dead, and its files may go. */
  public boolean isGarbage(Part part) {
    return part.table() >= keptBelow && isDead(part);
  }

  /** The partition's owner and backups that are up. */
  public List<NodeId> replicas(int partition) {
    if (!exists(partition)) {
      return List.of();
    }
    Replicas replicas = manifest.placement().get(partition);
    return Stream.concat(Stream.of(replicas.owner()), replicas.backups().stream())
        .filter(this::isUp)
        .distinct()
        .toList();
  }

  /** The cold replicas that should keep the part, and are up. */
  public List<NodeId> coldReplicas(Part part) {
    int partition = partitionOf(part);
    return isIrreplaceable(part.table()) && exists(partition)
        ? manifest.placement().get(partition).cold().stream().filter(this::isUp).toList()
        : List.of();
  }

  /** Every node that should keep the part, and is up. */
  public List<NodeId> allReplicas(Part part) {
    return Stream.concat(replicas(partitionOf(part)).stream(), coldReplicas(part).stream())
        .toList();
  }

  /**
   * The replicas that a new part must reach: on two hosts, and in two racks if the partition is.
   * Further backups catch up by repair.
   */
  public List<NodeId> requiredReplicas(int partition) {
    List<NodeId> replicas = replicas(partition);
    int count = Math.min(2, replicas.size());
    while (count < replicas.size()
        && (!spanEnoughHosts(replicas.subList(0, count))
            || domains(replicas.subList(0, count)) < Math.min(2, domains(replicas)))) {
      count++;
    }
    return replicas.subList(0, count);
  }

  /** Whether this node holds no partitions because it is slow or hung. */
  public boolean isSelfSick() {
    return manifest.sick().contains(self);
  }

  public boolean spanEnoughHosts(Collection<NodeId> nodes) {
    return nodes.stream().filter(this::isUp).map(manifest.hosts()::get).distinct().count()
        >= manifest.copies();
  }

  private long domains(List<NodeId> nodes) {
    return nodes.stream().map(manifest.domains()::get).distinct().count();
  }

  private boolean exists(int partition) {
    return partition >= 0 && partition < manifest.placement().size();
  }

  private static void addDifferences(Manifest one, Manifest other, Set<Long> tables) {
    one.committed()
        .forEach((table, parts) -> {
          if (!parts.equals(other.committed().get(table))) {
            tables.add(table);
          }
        });
  }
}
