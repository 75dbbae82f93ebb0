package org.accrete.compiler.planner.stage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/**
 * The stores of a {@link FusedPlan} that is being put together, and how atoms find rows in them.
 */
public final class FusedStores {
  /**
   * A store that has some columns of a relation.
   *
   * @param columns for each of the store's columns, the relation's
   */
  record Access(int store, List<Integer> columns) {}

  private final Map<String, RelationStats> probed;
  private final Map<String, Set<Integer>> columnsRead = new HashMap<>();
  private final Set<String> lackingViews = new HashSet<>();
  private final IndexCatalogue indexes;
  private final List<Store> stores = new ArrayList<>();
  private final Map<String, Integer> byRelation = new HashMap<>();
  private final Map<List<Object>, Access> byIndex = new HashMap<>();
  private final List<FusedPlan.Fetch> fetches = new ArrayList<>();
  private final Map<Integer, Index> wanted = new TreeMap<>();

  /** For these clauses, which read the {@code probed} relations only through their indexes. */
  public FusedStores(
      Map<String, RelationStats> probed, List<Clause> clauses, PlanningContext context) {
    this.probed = probed;
    indexes = new IndexCatalogue(context);
    clauses.stream()
        .flatMap(clause -> clause.body().stream())
        .flatMap(goal -> goal.tableAtom().stream())
        .forEach(atom ->
            columnsRead
                .computeIfAbsent(atom.relation(), _ -> new TreeSet<>())
                .addAll(atom.columns()));
  }

  /** Adds the store that will hold all of a relation. */
  public int add(String relation, List<Type> types, Store.Merge merge) {
    byRelation.put(relation, stores.size());
    return newStore(StageBuilder.displayName(relation), types, merge);
  }

  /** Adds the store of a relation whose tables are fetched whole. */
  public int addWhole(String relation, RelationStats stats) {
    int store = add(relation, stats.types(), Store.Merge.SET);
    for (var source : Lists.ofKind(RelationSource.OfTable.class, stats.rowSources())) {
      fetches.add(new FusedPlan.Whole(store, source.table().segments(), source.columns()));
    }
    return store;
  }

  /** Adds the store of a view with no columns that has not been built. */
  public void addLacking(String view) {
    lackingViews.add(view);
    fetches.add(new FusedPlan.Unindexed(add(view, List.of(), Store.Merge.SET)));
  }

  boolean isLacking(String relation) {
    return lackingViews.contains(relation);
  }

  public int storeOf(String relation) {
    return requireNonNull(byRelation.get(relation), relation);
  }

  /** Finds the rows of a relation whose leading columns equal the leading registers. */
  public Step probe(String relation, List<Integer> leading, List<Binding> bindings) {
    Access access = whole(relation);
    return new Step.ProbeStore(access.store(), lookup(access, leading), leading, bindings);
  }

  public List<Store> stores() {
    return List.copyOf(stores);
  }

  public List<FusedPlan.Fetch> fetches() {
    return List.copyOf(fetches);
  }

  /** By {@linkplain FusedPlan.Unindexed unindexed} store, the index that would serve it. */
  public Map<Integer, Index> wanted() {
    return wanted;
  }

  /** Empty if all of the atom's relation is in a store. */
  Optional<RelationStats> probed(Atom atom) {
    return Optional.ofNullable(probed.get(atom.relation()));
  }

  /** The indexes, built or lacking appended rows, whose keys are among these columns. */
  List<Index> keyedWithin(RelationStats stats, List<Integer> bound) {
    return indexes.available(stats).stream()
        .filter(index -> !index.key().isEmpty() && bound.containsAll(index.key()))
        .filter(index ->
            switch (index.table().route()) {
              case Route.Hashed hashed -> index.table().key().containsAll(hashed.key());
              case Route.Sliced sliced -> index.table().key().containsAll(sliced.key());
              case Route.Everywhere _ -> true;
              case Route.Anywhere _ -> false;
            })
        .toList();
  }

  Access whole(String relation) {
    int store = storeOf(relation);
    return new Access(store, Lists.upTo(stores.get(store).readTypes().size()));
  }

  Access through(Index index) {
    if (!index.isBuilt()) {
      return unindexed(index.stats(), Optional.of(index));
    }
    return byIndex.computeIfAbsent(
        List.of(index.stats().name(), index.table().id()),
        _ -> {
          List<Integer> columns =
              columnsRead(index.stats()).stream().filter(index.columns()::contains).toList();
          Access access = fetched(index.stats(), columns);
          Table table = index.table();
          fetches.add(
              new FusedPlan.ByKey(
                  access.store(),
                  table.segments(),
                  Lists.positions(index.columns(), columns),
                  table.key(),
                  table.route()));
          return access;
        });
  }

  /** For a probe that no index serves. One by the given column would, if there is a column. */
  Access lacking(RelationStats stats, Optional<Integer> column) {
    return unindexed(
        stats,
        column.map(key ->
            indexes.candidates(stats, columnsRead(stats), List.of(key), List.of()).getFirst()));
  }

  /** The relation's columns by which the store can be searched, which a merged one is not. */
  List<Integer> searchable(Access access) {
    boolean isSet = stores.get(access.store()).merge() == Store.Merge.SET;
    return access.columns().subList(0, access.columns().size() - (isSet ? 0 : 1));
  }

  /** The number of the store's lookup by these columns of the relation. */
  int lookup(Access access, List<Integer> key) {
    Store store = stores.get(access.store());
    List<Integer> columns = Lists.positions(access.columns(), key);
    if (store.lookups().contains(columns)) {
      return store.lookups().indexOf(columns);
    }
    stores.set(
        access.store(),
        inMemory(store.name(), store.types(), store.merge(), Lists.plus(store.lookups(), columns)));
    return store.lookups().size();
  }

  private Access unindexed(RelationStats stats, Optional<Index> index) {
    Access access = fetched(stats, columnsRead(stats));
    fetches.add(new FusedPlan.Unindexed(access.store()));
    index.ifPresent(each -> wanted.put(access.store(), each));
    return access;
  }

  private Access fetched(RelationStats stats, List<Integer> columns) {
    String name = "fetched from " + StageBuilder.displayName(stats.name());
    return new Access(newStore(name, Lists.pick(stats.types(), columns), Store.Merge.SET), columns);
  }

  private List<Integer> columnsRead(RelationStats stats) {
    return List.copyOf(columnsRead.getOrDefault(stats.name(), Set.of()));
  }

  private int newStore(String name, List<Type> types, Store.Merge merge) {
    stores.add(inMemory(name, types, merge, List.of()));
    return stores.size() - 1;
  }

  private static Store inMemory(
      String name, List<Type> types, Store.Merge merge, List<List<Integer>> lookups) {
    return new Store(name, types, merge, new Route.Anywhere(), lookups, Optional.empty());
  }
}
