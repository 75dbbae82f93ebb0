package org.accrete.engine.sealing;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.accrete.base.memory.RowList;
import org.accrete.base.memory.Rows;
import org.accrete.base.table.Statistics;
import org.accrete.base.table.TableFile;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.port.Decisions.Written;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store;

/** One partition's stores on their way to being tables: final ones, or a snapshot. */
public final class Sealing {
  private static final long COPY_WAIT_NANOS = 10_000_000_000L;

  private final List<Store> stores;
  private final int partition;
  private final Publisher publisher;
  private final Map<Integer, Supplier<CompletableFuture<Written>>> recipes = new TreeMap<>();
  private final Map<Integer, CompletableFuture<Written>> results = new TreeMap<>();
  private final Set<Integer> doubted = new TreeSet<>();
  private OptionalLong renewingSinceNanos = OptionalLong.empty();

  private Sealing(List<Store> stores, int partition, Publisher publisher) {
    this.stores = stores;
    this.partition = partition;
    this.publisher = publisher;
  }

  /** Seals a finished partition. It must stay open until this has {@link #settled}. */
  public static Sealing ofFinal(
      List<Store> stores, Partition from, long firstTable, Sealer sealer, Publisher publisher) {
    int number = from.number();
    Sealing sealing = new Sealing(stores, number, publisher);
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      RowList facts = from.stores().get(i).facts();
      long table = firstTable + i;
      if (store.seal().isPresent()) {
        sealing.start(
            i,
            () ->
                facts.size() == 0
                    ? Publisher.NOTHING
                    : publisher.publish(
                        table, number, facts.size(), () -> sealer.seal(store, facts, number)));
      }
    }
    return sealing;
  }

  /** Copies the output stores as they are now, so that the partition can work on. */
  public static Sealing ofSnapshot(
      List<Store> stores,
      Partition from,
      long firstTable,
      Map<Integer, List<TableFile>> previous,
      Sealer sealer,
      Publisher publisher) {
    Sealing sealing = new Sealing(stores, from.number(), publisher);
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      if (store.seal().filter(Sealing::isShown).isEmpty()) {
        continue;
      }
      RowList facts = from.stores().get(i).facts();
      List<TableFile> before = previous.getOrDefault(i, List.of());
      if (facts.size() == 0 && before.isEmpty()) {
        sealing.results.put(i, Publisher.NOTHING);
      } else {
        int rows = facts.size() + before.stream().mapToInt(TableFile::rows).sum();
        Rows copy = facts.copy(sealer.memory());
        sealing.results.put(
            i,
            publisher
                .publish(
                    firstTable + i, from.number(), rows, () -> sealer.snapshot(store, copy, before))
                .whenComplete((_, _) -> copy.close()));
      }
    }
    return sealing;
  }

  private static boolean isShown(Seal seal) {
    return seal.role() instanceof Seal.Shown && seal.reduction().isEmpty();
  }

  private void start(int store, Supplier<CompletableFuture<Written>> recipe) {
    recipes.put(store, recipe);
    results.put(store, recipe.get());
  }

  /**
   * After a change of epoch, a holder of a final part may be gone. An index does not wait for its
   * replacement, which repair will bring.
   */
  public void doubt() {
    renewingSinceNanos = OptionalLong.empty();
    results.forEach((store, result) -> {
      boolean isIndex = stores.get(store).seal().orElseThrow().role() instanceof Seal.Kept;
      if (isIndex ? result.isCompletedExceptionally() : result.isDone()) {
        doubted.add(store);
      }
    });
  }

  /** Publishes doubted parts again: from this node's copy, or failing that from the facts. */
  public void renew(long nowNanos) {
    // The copy is first asked for here, however long the recovery took.
    renewingSinceNanos = OptionalLong.of(renewingSinceNanos.orElse(nowNanos));
    boolean overdue = nowNanos - renewingSinceNanos.getAsLong() > COPY_WAIT_NANOS;
    recipes.forEach((store, recipe) -> {
      CompletableFuture<Written> result = results.get(store);
      if (result == null || !doubted.contains(store)) {
        return;
      }
      boolean rebuild = result.isCompletedExceptionally() || overdue;
      (rebuild ? Optional.of(recipe.get()) : publisher.renew(result.resultNow()))
          .ifPresent(renewed -> {
            results.put(store, renewed);
            doubted.remove(store);
          });
    });
  }

  /** Completes when nothing is reading the partition any more, whatever the outcome. */
  public CompletableFuture<Void> settled() {
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture[]::new));
  }

  public boolean isDurable() {
    return doubted.isEmpty()
        && results.values().stream()
            .allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
  }

  public Optional<Throwable> failure() {
    return results.values().stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(result -> result.handle((_, error) -> error).join())
        .map(error -> error instanceof CompletionException ? error.getCause() : error)
        .findFirst();
  }

  /** Only once it {@link #isDurable}. */
  public Harvest harvest(Set<Fault> faults) {
    Map<Integer, Written> written = new TreeMap<>();
    results.forEach((store, result) -> {
      Written part = result.resultNow();
      boolean isCopy = stores.get(store).route() instanceof Route.Everywhere && partition > 0;
      written.put(store, isCopy ? new Written(part.parts(), Statistics.EMPTY) : part);
    });
    return new Harvest(written, List.of(), faults);
  }
}
