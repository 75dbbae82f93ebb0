package org.accrete.storage;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.base.table.Part;

/**
 * Works out which committed parts this node should hold and does not, and wishes for a few of them
 * at a time. The newest tables go first, since a query may be waiting for its answer to be durable.
 */
final class Repair {
  private static final int MAX_UNDER_WAY = 6;

  /** Parts that nobody supplies must not hide the ones behind them, but searches cost messages. */
  private static final int MAX_STUCK = 1024;

  private final Ledger ledger;
  private final PartStore store;
  private final Intake intake;
  private final Set<Part> missing = new LinkedHashSet<>();
  private final Map<Integer, Integer> missingByPartition = new TreeMap<>();
  private final Map<Long, Integer> missingByTable = new TreeMap<>();

  Repair(Ledger ledger, PartStore store, Intake intake) {
    this.ledger = ledger;
    this.store = store;
    this.intake = intake;
  }

  /** Starts again from the ledger's manifest. */
  void takeStock() {
    missing.clear();
    missingByPartition.clear();
    missingByTable.clear();
    for (long table : new TreeSet<>(ledger.manifest().committed().keySet()).reversed()) {
      for (int partition : ledger.placed()) {
        ledger.committed(table, partition).forEach(this::reconsider);
      }
    }
  }

  void advance() {
    for (Part part : store.takeChanges()) {
      if (ledger.placed().contains(part.partition()) && ledger.isCommitted(part)) {
        reconsider(part);
      }
    }
    int underWay = 0;
    int stuck = 0;
    Iterator<Part> each = missing.iterator();
    while (each.hasNext() && underWay < MAX_UNDER_WAY && stuck < MAX_STUCK) {
      Part part = each.next();
      intake.wish(part, Download.Urgency.REPAIR);
      if (intake.isStuck(part)) {
        stuck++;
      } else {
        underWay++;
      }
    }
  }

  Set<Integer> whole() {
    Set<Integer> whole = new TreeSet<>(ledger.placed());
    whole.removeIf(missingByPartition::containsKey);
    return Collections.unmodifiableSet(whole);
  }

  Set<Long> lacking() {
    return Collections.unmodifiableSet(new TreeSet<>(missingByTable.keySet()));
  }

  private void reconsider(Part part) {
    boolean sound = store.isSound(part);
    if (sound ? missing.remove(part) : missing.add(part)) {
      count(missingByPartition, part.partition(), sound ? -1 : 1);
      count(missingByTable, part.table(), sound ? -1 : 1);
    }
  }

  private static <K> void count(Map<K, Integer> counts, K key, int change) {
    counts.merge(key, change, Integer::sum);
    counts.remove(key, 0);
  }
}
