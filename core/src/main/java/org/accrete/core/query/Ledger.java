package org.accrete.core.query;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * How much each analyst holds of something of which they get a {@link FairShare}: disk, room in the
 * catalogue, connections or places. Safe for any thread.
 */
public final class Ledger {
  private final Map<String, Long> held = new TreeMap<>();
  private long total;

  /** Charges each item's amount to its analyst. */
  public static <T> Ledger of(
      Collection<T> items, Function<T, String> analyst, ToLongFunction<T> amount) {
    Ledger ledger = new Ledger();
    items.forEach(item -> ledger.add(analyst.apply(item), amount.applyAsLong(item)));
    return ledger;
  }

  /** Charges so much more, or if it is negative, less. */
  public synchronized void add(String analyst, long amount) {
    total += amount;
    if (held.merge(analyst, amount, Long::sum) == 0) {
      held.remove(analyst);
    }
  }

  /** Charges one more, if the analyst's share has room. */
  public synchronized boolean tryTakeOne(String analyst, long capacity) {
    boolean allowed = allows(analyst, capacity);
    add(analyst, allowed ? 1 : 0);
    return allowed;
  }

  public synchronized long heldBy(String analyst) {
    return held.getOrDefault(analyst, 0L);
  }

  public synchronized long total() {
    return total;
  }

  /** Whether the analyst may take more. */
  public synchronized boolean allows(String analyst, long capacity) {
    return FairShare.allows(heldBy(analyst), total, capacity);
  }

  /** See {@link FairShare#level}. */
  public synchronized long level(long capacity) {
    return FairShare.level(held.values(), capacity);
  }

  /** Says how much each of those who hold most must give up, for all to fit. */
  public synchronized void forEachExcess(long capacity, ObjLongConsumer<String> excess) {
    long level = level(capacity);
    held.forEach((analyst, amount) -> {
      if (amount > level) {
        excess.accept(analyst, amount - level);
      }
    });
  }

  public synchronized void clear() {
    held.clear();
    total = 0;
  }
}
