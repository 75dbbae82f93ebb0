package org.accrete.storage;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.base.table.Part;

/**
 * Works out which committed parts this node should hold and does not, and wishes for a few of them
 * at a time, so that partitions become whole one after another, its own first.
 */
final class Repair {
  private static final int MAX_UNDER_WAY = 6;

  /** Parts that nobody supplies must not hide the ones behind them, but searches cost messages. */
  private static final int MAX_STUCK = 1024;

  private final Ledger ledger;
  private final PartStore store;
  private final Intake intake;
  private final Map<Integer, Set<Part>> missing = new LinkedHashMap<>();
  private boolean outdated;
  private long losses;

  Repair(Ledger ledger, PartStore store, Intake intake) {
    this.ledger = ledger;
    this.store = store;
    this.intake = intake;
  }

  void manifestChanged() {
    outdated = true;
  }

  void advance() {
    if (outdated || losses != store.losses()) {
      takeStock();
    }
    int underWay = 0;
    int stuck = 0;
    for (Set<Part> parts : missing.values()) {
      Iterator<Part> each = parts.iterator();
      while (each.hasNext()) {
        Part part = each.next();
        if (store.isSound(part)) {
          each.remove();
        } else if (underWay == MAX_UNDER_WAY || stuck == MAX_STUCK) {
          break;
        } else {
          intake.wish(part, Download.Urgency.REPAIR);
          if (intake.isStuck(part)) {
            stuck++;
          } else {
            underWay++;
          }
        }
      }
    }
  }

  Set<Integer> whole() {
    Set<Integer> whole = new TreeSet<>(missing.keySet());
    whole.removeIf(partition -> !requireNonNull(missing.get(partition)).isEmpty());
    return Collections.unmodifiableSet(whole);
  }

  private void takeStock() {
    outdated = false;
    losses = store.losses();
    missing.clear();
    for (int partition : ledger.placed()) {
      Set<Part> lacking = new LinkedHashSet<>();
      for (long table : ledger.manifest().committed().keySet()) {
        ledger.committed(table, partition).stream()
            .filter(part -> !store.isSound(part))
            .forEach(lacking::add);
      }
      missing.put(partition, lacking);
    }
  }
}
