package org.accrete.runtime.components;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.accrete.core.env.Agent;

/**
 * Shares the components of a graph of cells between the stage that finds their best seeds and the
 * one that labels their vertices. One worker may begin the second stage before another has left the
 * first, or only a while after. Safe for any thread.
 */
public final class RecentComponents implements Agent {
  private static final long KEPT_NANOS = 2_000_000_000L;

  /** Several times what they would cost to fetch and find again, since all nodes would wait. */
  private static final long KEPT_NANOS_PER_CELL = 200;

  private static final class Shared {
    final CellComponents components;
    int users = 1;
    long unusedSinceNanos;
    boolean hasHadLastUse;

    Shared(CellComponents components) {
      this.components = components;
    }

    boolean hasExpired(long nowNanos) {
      return users == 0
          && (hasHadLastUse
              || nowNanos - unusedSinceNanos
                  >= Math.max(KEPT_NANOS, KEPT_NANOS_PER_CELL * components.slots()));
    }
  }

  private final LongSupplier clock;
  private final Map<Long, Shared> byContacts = new HashMap<>();

  public RecentComponents(LongSupplier clock) {
    this.clock = clock;
  }

  /** Takes over what the caller has found, unless another was quicker. Either way it is a user. */
  synchronized CellComponents share(long contacts, CellComponents found) {
    Optional<CellComponents> earlier = use(contacts);
    if (earlier.isPresent()) {
      found.close();
      return earlier.get();
    }
    byContacts.put(contacts, new Shared(found));
    return found;
  }

  /** If they are here, the caller is a user until it releases them. */
  synchronized Optional<CellComponents> use(long contacts) {
    Optional<Shared> shared = Optional.ofNullable(byContacts.get(contacts));
    shared.ifPresent(each -> each.users++);
    return shared.map(each -> each.components);
  }

  synchronized void release(long contacts, boolean isLastUse) {
    Shared shared = Objects.requireNonNull(byContacts.get(contacts));
    shared.users--;
    shared.unusedSinceNanos = clock.getAsLong();
    shared.hasHadLastUse |= isLastUse;
    step();
  }

  @Override
  public synchronized int step() {
    long nowNanos = clock.getAsLong();
    List<Shared> expired =
        byContacts.values().stream().filter(each -> each.hasExpired(nowNanos)).toList();
    byContacts.values().removeAll(expired);
    expired.forEach(each -> each.components.close());
    return expired.size();
  }

  @Override
  public long maxSleepNanos() {
    return KEPT_NANOS;
  }
}
