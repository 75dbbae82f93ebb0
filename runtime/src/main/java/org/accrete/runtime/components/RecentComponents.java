package org.accrete.runtime.components;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.accrete.core.env.Agent;

/**
 * Keeps the components of a graph of cells for a while, from the stage that finds their best seeds
 * to the one that labels their vertices. Safe for any thread.
 */
public final class RecentComponents implements Agent {
  private static final long KEPT_NANOS = 2_000_000_000L;

  /** About what they would cost to fetch and find again. */
  private static final long KEPT_NANOS_PER_CELL = 200;

  private record Kept(CellComponents components, long sinceNanos) {
    boolean hasExpired(long nowNanos) {
      return nowNanos - sinceNanos
          >= Math.max(KEPT_NANOS, KEPT_NANOS_PER_CELL * components.slots());
    }
  }

  private final LongSupplier clock;
  private final Map<Long, Kept> byContacts = new HashMap<>();

  public RecentComponents(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized void keep(long contacts, CellComponents components) {
    take(contacts).ifPresent(CellComponents::close);
    byContacts.put(contacts, new Kept(components, clock.getAsLong()));
  }

  synchronized Optional<CellComponents> take(long contacts) {
    return Optional.ofNullable(byContacts.remove(contacts)).map(Kept::components);
  }

  @Override
  public synchronized int step() {
    long nowNanos = clock.getAsLong();
    List<Kept> expired =
        byContacts.values().stream().filter(kept -> kept.hasExpired(nowNanos)).toList();
    byContacts.values().removeAll(expired);
    expired.forEach(kept -> kept.components().close());
    return expired.size();
  }

  @Override
  public long maxSleepNanos() {
    return KEPT_NANOS;
  }
}
