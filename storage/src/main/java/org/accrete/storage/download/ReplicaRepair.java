package org.accrete.storage.download;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.StandInReport;

/**
 * Works out which committed parts this node should hold and does not, and requests a few of them at
 * a time. The newest tables go first, since a query may be waiting for its answer to be durable.
 */
public final class ReplicaRepair {
  /** Of a table with more missing parts, a report names only the partitions. */
  private static final int MOST_LISTED = 256;

  private final ManifestView view;
  private final LocalParts local;
  private final PartFetcher fetcher;
  private final ColdRepair cold;

  private final Map<Integer, Integer> missingByPartition = new TreeMap<>();
  private final Map<Long, Set<Part>> missingByTable = new TreeMap<>(Comparator.reverseOrder());

  public ReplicaRepair(ManifestView view, LocalParts local, PartFetcher fetcher) {
    this.view = view;
    this.local = local;
    this.fetcher = fetcher;
    cold = new ColdRepair(view, local, fetcher);
  }

  /** Looks afresh at these tables, committed or not any more. */
  public void recheck(Set<Long> tables, long nowNanos) {
    cold.noteMembers(nowNanos);
    cold.recheck(tables);
    tables.forEach(missingByTable::remove);
    // The number of partitions may have changed, and with it the partition of each part.
    missingByPartition.clear();
    missingByTable.values().forEach(missing -> missing.forEach(part -> count(part, 1)));
    for (long table : tables) {
      for (int partition : view.placed()) {
        view.committed(table, partition).stream().filter(view::keeps).forEach(this::reconsider);
      }
    }
  }

  public void advance(DiskUsage disk, boolean stagesAreRunning, long nowNanos) {
    for (Part part : local.takeChanges()) {
      if (view.keeps(part) && view.isCommitted(part)) {
        reconsider(part);
      } else if (view.keepsCold(part) && view.isCommitted(part)) {
        cold.reconsider(part);
      }
    }
    // A spare file may be the last copy, and only the node that has it can mend it.
    local.unusable().stream()
        .filter(part -> !view.keeps(part) && !view.keepsCold(part) && view.isCommitted(part))
        .limit(fetcher.mostSearches())
        .forEach(fetcher::repair);
    cold.advance(disk, stagesAreRunning, nowNanos);
    RepairSlots slots = new RepairSlots(fetcher);
    for (Set<Part> missing : missingByTable.values()) {
      for (Part part : missing) {
        if (!slots.request(part)) {
          return;
        }
      }
    }
  }

  public StandInReport standIns() {
    Map<Long, List<Part>> lacked = new TreeMap<>();
    for (long table : fetcher.excusedTables()) {
      List<Part> parts =
          Stream.concat(
                  missingByTable.getOrDefault(table, Set.of()).stream(),
                  cold.missing(table).stream())
              .limit(MOST_LISTED + 1)
              .toList();
      if (!parts.isEmpty() && parts.size() <= MOST_LISTED) {
        lacked.put(table, parts);
      }
    }
    return new StandInReport(fetcher.heldAsStandIn(), lacked);
  }

  /**
   * The partitions of which it lacks no part, or only parts of answers, data sets and staged tables
   * among these.
   */
  public Set<Integer> wholeBut(Set<Part> lost) {
    Map<Integer, Integer> missing = new HashMap<>(missingByPartition);
    missing.putAll(cold.missingByPartition());
    lost.stream()
        .filter(part -> view.isIrreplaceable(part.table()) || view.isStaged(part))
        .filter(part ->
            cold.counts(part) || missingByTable.getOrDefault(part.table(), Set.of()).contains(part))
        .forEach(part -> missing.merge(view.partitionOf(part), -1, Integer::sum));
    Set<Integer> whole = new TreeSet<>(view.placed());
    whole.addAll(view.placedCold());
    whole.removeIf(partition -> missing.getOrDefault(partition, 0) > 0);
    return Collections.unmodifiableSet(whole);
  }

  public Set<Long> fetchingCold() {
    return cold.fetching();
  }

  public Set<Long> lacking() {
    return Collections.unmodifiableSet(new TreeSet<>(missingByTable.keySet()));
  }

  private void reconsider(Part part) {
    Set<Part> missing = missingByTable.computeIfAbsent(part.table(), _ -> new LinkedHashSet<>());
    boolean stored = local.isStored(part, view.protection(part));
    if (stored ? missing.remove(part) : missing.add(part)) {
      count(part, stored ? -1 : 1);
    }
    if (missing.isEmpty()) {
      missingByTable.remove(part.table());
    }
  }

  private void count(Part part, int change) {
    missingByPartition.merge(view.partitionOf(part), change, Integer::sum);
    missingByPartition.remove(view.partitionOf(part), 0);
  }
}
