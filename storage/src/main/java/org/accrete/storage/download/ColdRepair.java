package org.accrete.storage.download;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;

/**
 * Fetches the parts that this node should keep as a cold replica, newest table first, since a load
 * or a query may be waiting for that. It has downloads of its own. It leaves the last of the disk
 * to loads and queries, and nobody waits for a copy that it is not fetching.
 *
 * <p>Copying a lost node's share can take longer than the query that is recovering beside it. So
 * after one loss it waits, for a minute at most, until no stage has run for a few seconds.
 */
final class ColdRepair {
  private static final long LONGEST_WAIT_NANOS = 60 * StorageIo.SECOND;

  /** Longer than a query takes between two stages. A download that has begun is not stopped. */
  private static final long IDLE_NANOS = 3 * StorageIo.SECOND;

  private final ManifestView view;
  private final LocalParts local;
  private final PartFetcher fetcher;
  private final Map<Long, Set<Part>> missing = new TreeMap<>(Comparator.reverseOrder());

  /** Without open tables, or a stream of small answers would keep the cluster degraded. */
  private final Map<Integer, Integer> missingByPartition = new TreeMap<>();

  private Set<NodeId> up = Set.of();
  private OptionalLong lossNanos = OptionalLong.empty();
  private OptionalLong stageRanNanos = OptionalLong.empty();

  /** The tables that were committed before the loss. */
  private Set<Long> waiting = Set.of();

  private Set<Long> fetching = Set.of();

  ColdRepair(ManifestView view, LocalParts local, PartFetcher fetcher) {
    this.view = view;
    this.local = local;
    this.fetcher = fetcher;
  }

  void recheck(Set<Long> tables) {
    tables.forEach(missing::remove);
    missingByPartition.clear();
    missing.values().forEach(parts -> parts.forEach(part -> count(part, 1)));
    for (long table : tables) {
      if (view.isIrreplaceable(table)) {
        view.placedCold()
            .forEach(partition -> view.committed(table, partition).forEach(this::reconsider));
      }
    }
  }

  /** The part must be committed, and one that this node keeps as a cold replica. */
  void reconsider(Part part) {
    boolean stored = local.isStored(part, view.protection(part));
    Set<Part> parts = missing.computeIfAbsent(part.table(), _ -> new LinkedHashSet<>());
    if (stored ? parts.remove(part) : parts.add(part)) {
      count(part, stored ? -1 : 1);
    }
    missing.remove(part.table(), Set.of());
  }

  Set<Part> missing(long table) {
    return missing.getOrDefault(table, Set.of());
  }

  /** A second loss soon after the first leaves no slack, and ends the wait. */
  void noteMembers(long nowNanos) {
    Set<NodeId> before = up;
    up = view.manifest().hosts().keySet();
    long lost = before.stream().filter(node -> !up.contains(node)).count();
    if (lost > 0) {
      boolean hasSlack = lost == 1 && missing.isEmpty() && !followsLoss(nowNanos);
      waiting =
          hasSlack
              ? view.manifest().irreplaceable().stream()
                  .filter(table -> !view.manifest().open().contains(table))
                  .collect(Collectors.toSet())
              : Set.of();
      lossNanos = OptionalLong.of(nowNanos);
    }
  }

  private boolean followsLoss(long nowNanos) {
    return lossNanos.isPresent() && nowNanos - lossNanos.getAsLong() < LONGEST_WAIT_NANOS;
  }

  void advance(DiskUsage disk, boolean stagesAreRunning, long nowNanos) {
    stageRanNanos = stagesAreRunning ? OptionalLong.of(nowNanos) : stageRanNanos;
    boolean isBusy = stageRanNanos.isPresent() && nowNanos - stageRanNanos.getAsLong() < IDLE_NANOS;
    boolean yields = followsLoss(nowNanos) && isBusy;
    RepairSlots slots = new RepairSlots(fetcher);
    fetching =
        missing.keySet().stream()
            .filter(table -> disk.hasRoomToSpare() && !(yields && waiting.contains(table)))
            .collect(Collectors.toUnmodifiableSet());
    for (Set<Part> parts : missing.values()) {
      for (Part part : parts) {
        // A file that is here already needs only a check.
        if ((fetching.contains(part.table()) || local.has(part)) && !slots.request(part)) {
          return;
        }
      }
    }
  }

  /**
   * The tables of which it lacks parts, and has not put off fetching them. A disk with room to
   * spare may still refuse a large part, which is then tried again but not waited for.
   */
  Set<Long> fetching() {
    Set<Long> refused = fetching.isEmpty() ? Set.of() : fetcher.refusedTables();
    return fetching.stream()
        .filter(table -> !refused.contains(table))
        .collect(Collectors.toUnmodifiableSet());
  }

  Map<Integer, Integer> missingByPartition() {
    return missingByPartition;
  }

  boolean counts(Part part) {
    return !view.manifest().open().contains(part.table())
        && missing.getOrDefault(part.table(), Set.of()).contains(part);
  }

  private void count(Part part, int change) {
    if (view.manifest().open().contains(part.table())) {
      return;
    }
    missingByPartition.merge(view.partitionOf(part), change, Integer::sum);
    missingByPartition.remove(view.partitionOf(part), 0);
  }
}
