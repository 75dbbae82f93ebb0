package org.accrete.runtime.components;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.accrete.core.env.Agent;

/**
 * Keeps the components of a graph of cells for a few seconds, from the stage that finds their best
 * seeds to the one that labels their vertices. Safe for any thread.
 */
public final class RecentComponents implements Agent {
  private static final long KEPT_NANOS = 2_000_000_000L;

  private record Kept(CellComponents components, long sinceNanos) {}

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
        byContacts.values().stream()
            .filter(kept -> nowNanos - kept.sinceNanos() >= KEPT_NANOS)
            .toList();
    byContacts.values().removeAll(expired);
    expired.forEach(kept -> kept.components().close());
    return expired.size();
  }

  @Override
  public long maxSleepNanos() {
    return KEPT_NANOS;
  }
}
