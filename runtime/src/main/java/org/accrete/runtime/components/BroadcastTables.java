package org.accrete.runtime.components;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.ToIntFunction;
import org.accrete.core.memory.Memory;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.StageOrder;
import org.jspecify.annotations.Nullable;

/**
 * What one node makes of the tables of one stage's {@link Relabelling}s. All its partitions share
 * that, and it is freed when the last holder releases it. Safe for any thread.
 */
public final class BroadcastTables {
  /** No table has this id. */
  private static final long NO_CONTACTS = Long.MIN_VALUE;

  private final StageOrder order;
  private final Memory memory;
  private final RecentComponents recent;
  private final Map<Optional<Long>, BroadcastRead<CellComponents>> uniting = new HashMap<>();

  /** It is a user of each. */
  private final Map<Optional<Long>, CellComponents> components = new HashMap<>();

  private final Map<Optional<Long>, BroadcastRead<ComponentLabels>> labels = new HashMap<>();

  private final Map<Optional<Long>, BestSeeds> bestSeeds = new HashMap<>();

  private final ToIntFunction<Part> turns;

  private int holders = 1;

  /** The caller is its first holder. Parts are fetched in the order of their {@code turns}. */
  public BroadcastTables(
      StageOrder order, Memory memory, RecentComponents recent, ToIntFunction<Part> turns) {
    this.turns = turns;
    this.order = order;
    this.recent = recent;
    this.memory = memory;
  }

  /**
   * Has the tables fetched and read, and says whether they are ready. Throws whatever made that
   * fail, and then starts again at the next call.
   */
  public synchronized boolean prepare(PartStorage parts, Executor compute) {
    boolean isReady = holders > 0;
    for (Relabelling each : holders > 0 ? order.plan().relabellings() : List.<Relabelling>of()) {
      labels.computeIfAbsent(
          each.labels(), table -> new BroadcastRead<>(new ComponentLabels(memory), fetchOf(table)));
      isReady &= unite(each.contacts(), parts, compute);
      isReady &= advance(labels, each.labels(), parts, compute);
    }
    return isReady;
  }

  private boolean unite(Optional<Long> contacts, PartStorage parts, Executor compute) {
    long table = contacts.orElse(NO_CONTACTS);
    if (!components.containsKey(contacts) && !uniting.containsKey(contacts)) {
      recent
          .use(table)
          .ifPresentOrElse(
              found -> components.put(contacts, found),
              () ->
                  uniting.put(
                      contacts,
                      new BroadcastRead<>(new CellComponents(memory), fetchOf(contacts))));
    }
    if (uniting.containsKey(contacts) && advance(uniting, contacts, parts, compute)) {
      CellComponents found = Objects.requireNonNull(uniting.remove(contacts)).reader;
      components.put(contacts, recent.share(table, found));
    }
    return components.containsKey(contacts);
  }

  private BroadcastFetch fetchOf(Optional<Long> table) {
    return new BroadcastFetch(
        table.map(order.inputs()::get).orElse(List.of()).stream()
            .sorted(Comparator.comparingInt(turns))
            .toList());
  }

  private <T extends BroadcastRead.Reader> boolean advance(
      Map<Optional<Long>, BroadcastRead<T>> all,
      Optional<Long> table,
      PartStorage parts,
      Executor compute) {
    BroadcastRead<T> read = Objects.requireNonNull(all.get(table));
    try {
      read.advance(parts, compute, this::requireHolder);
    } catch (RuntimeException e) {
      all.remove(table);
      read.close();
      throw e;
    }
    return read.isFinished();
  }

  private synchronized void requireHolder() {
    if (holders == 0) {
      throw new CancellationException();
    }
  }

  /** Makes the caller a holder, unless the tables have been freed. They need not be ready. */
  public synchronized boolean hold() {
    holders += holders > 0 ? 1 : 0;
    return holders > 0;
  }

  /** Once they are, they stay so for every holder. */
  public synchronized boolean areReady() {
    return order.plan().relabellings().stream()
        .allMatch(
            each -> components.containsKey(each.contacts()) && isRead(labels.get(each.labels())));
  }

  private static boolean isRead(@Nullable BroadcastRead<?> table) {
    return table != null && table.isFinished();
  }

  /** Only for a holder, once they are ready. */
  synchronized CellComponents components(Relabelling relabelling) {
    return Objects.requireNonNull(components.get(relabelling.contacts()));
  }

  /** Only for a holder, once they are ready. */
  synchronized Optional<ComponentLabels> labels(Relabelling relabelling) {
    return relabelling
        .labels()
        .map(_ -> Objects.requireNonNull(labels.get(relabelling.labels())).reader);
  }

  /** Only for a holder, once they are ready. */
  public synchronized BestSeeds bestSeeds(Relabelling relabelling) {
    return bestSeeds.computeIfAbsent(
        relabelling.contacts(), _ -> new BestSeeds(memory, components(relabelling).count()));
  }

  public synchronized void release() {
    if (--holders == 0) {
      bestSeeds.values().forEach(BestSeeds::close);
      boolean isLastUse = labels.keySet().stream().anyMatch(Optional::isPresent);
      components
          .keySet()
          .forEach(contacts ->
              recent.release(contacts.orElse(NO_CONTACTS), isLastUse || contacts.isEmpty()));
      uniting.values().forEach(BroadcastRead::close);
      labels.values().forEach(BroadcastRead::close);
    }
  }
}
