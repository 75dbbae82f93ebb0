package org.accrete.storage.download;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;

/**
 * Fetches the parts that this node should keep as a cold replica, oldest first. It has downloads of
 * its own, so no stream of new tables can hold it up. Nobody waits for these copies, so it leaves
 * the last of the disk to loads and queries.
 *
 * <p>Copying a lost node's share can take longer than the query that is recovering beside it. So
 * after one loss it waits, for a minute at most, until no stage has run for a few seconds.
 */
final class ColdRepair {
  /** Further parts are fetched once their load lists them. */
  private static final int MAX_ANNOUNCED = 4096;

  private static final long LONGEST_WAIT_NANOS = 60 * StorageIo.SECOND;

  /** Longer than a query takes between two stages. A download that has begun is not stopped. */
  private static final long IDLE_NANOS = 3 * StorageIo.SECOND;

  private final ManifestView view;
  private final LocalParts local;
  private final PartFetcher fetcher;
  private final Set<Part> missing = new LinkedHashSet<>();
  private final Map<Integer, Integer> missingByPartition = new TreeMap<>();

  /** Blocks of open loads. Fetched at once, they are still in their holders' page caches. */
  private final Set<Part> announced = new LinkedHashSet<>();

  private Set<NodeId> up = Set.of();
  private OptionalLong lossNanos = OptionalLong.empty();
  private OptionalLong stageRanNanos = OptionalLong.empty();

  /** The tables that were committed before the loss. */
  private Set<Long> waiting = Set.of();

  ColdRepair(ManifestView view, LocalParts local, PartFetcher fetcher) {
    this.view = view;
    this.local = local;
    this.fetcher = fetcher;
  }

  void recheck(Set<Long> tables) {
    if (tables.isEmpty()) {
      return;
    }
    missing.removeIf(part -> tables.contains(part.table()));
    missingByPartition.clear();
    missing.forEach(part -> count(part, 1));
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
    if (stored ? missing.remove(part) : missing.add(part)) {
      count(part, stored ? -1 : 1);
    }
  }

  void announced(Part part) {
    if (announced.size() < MAX_ANNOUNCED) {
      announced.add(part);
    }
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
    for (Part part : missing) {
      boolean mayFetch = disk.hasRoomToSpare() && !(yields && waiting.contains(part.table()));
      // A file that is here already needs only a check.
      if ((mayFetch || local.has(part)) && !slots.request(part)) {
        return;
      }
    }
    for (Iterator<Part> parts = announced.iterator(); parts.hasNext(); ) {
      Part part = parts.next();
      if (!disk.hasRoomToSpare() || !isStillWanted(part)) {
        parts.remove();
      } else if (!slots.request(part)) {
        return;
      }
    }
  }

  /** The partitions of which it has every irreplaceable part. */
  Set<Integer> whole() {
    Set<Integer> whole = new TreeSet<>(view.placedCold());
    whole.removeIf(missingByPartition::containsKey);
    return whole;
  }

  private boolean isStillWanted(Part part) {
    return view.keepsCold(part)
        && view.manifest().open().contains(part.table())
        && !local.isVerified(part)
        && !fetcher.isStuck(part);
  }

  private void count(Part part, int change) {
    missingByPartition.merge(view.partitionOf(part), change, Integer::sum);
    missingByPartition.remove(view.partitionOf(part), 0);
  }
}
