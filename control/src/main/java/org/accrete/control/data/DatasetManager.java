package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.link.Links;
import org.accrete.control.api.Caller;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.Page;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.wire.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Data sets. One changes only by gaining or losing whole tables, in one commit. A table that it has
 * lost lives on for as long as a running query uses it.
 */
public final class DatasetManager {

  /** An entry must fit in one message, with room to spare. */
  private static final long MOST_ENTRY_BYTES = 32 << 20;

  /**
   * A relation's new segment.
   *
   * @param loadedRows with the repeats that the table no longer has
   * @param replaces whether the relation's other segments go
   * @param origin that of its rows, or for a backup that of the whole relation
   */
  record Addition(
      RelationSchema schema,
      Table table,
      long loadedRows,
      Optional<Integer> key,
      boolean replaces,
      RowOrigin origin,
      boolean isRestored) {
    Addition named(String relation) {
      return new Addition(
          schema.named(relation), table, loadedRows, key, replaces, origin, isRestored);
    }

    /** The relation's origin once it has this segment. */
    RowOrigin originAfter(RowOrigin former, boolean hadRows) {
      if (isRestored) {
        return origin;
      }
      boolean isOfSameRun = origin == RowOrigin.SIMULATED && former.followsSimulation();
      return replaces || isOfSameRun || loadedRows == 0 ? former : former.afterAppend(hadRows);
    }
  }

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final DatasetBudget budget;

  private final UnfoundData unfound;
  private @Nullable Staleness staleness;
  private long stalenessVersion;

  public DatasetManager(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.replicaTracker = replicaTracker;
    this.state = workingState.state();
    OlderFormats.upgrade(workingState);
    unfound = new UnfoundData(workingState, replicaTracker);
    budget = new DatasetBudget(workingState, replicaTracker);
  }

  /** Is worked out again after each change of a data set, when it is first asked for. */
  Staleness staleness() {
    if (staleness == null || stalenessVersion != state.counters().lastVersion()) {
      staleness = new Staleness(state);
      stalenessVersion = state.counters().lastVersion();
      // An attempt that is undone does not give its versions back.
      workingState.attempts().onUndo(() -> staleness = null);
    }
    return staleness;
  }

  public DatasetBudget budget() {
    return budget;
  }

  public UnfoundData unfound() {
    return unfound;
  }

  public DatasetEntry named(String name) {
    return state.find(DatasetEntry.class, name).orElseThrow(() -> unknown(name));
  }

  /** Refuses a tag, and a data set that is not the caller's. */
  DatasetEntry toChange(Caller caller, String name) {
    DatasetEntry dataset = named(name);
    DatasetName.checkWritable(name);
    caller.mustOwn(dataset.owner(), "data set " + name);
    return dataset;
  }

  /** Whether each of its parts was on a live node when the nodes last reported. */
  public boolean isAvailable(DatasetEntry.StoredRelation relation) {
    return Collections.disjoint(replicaTracker.lastReportedUnavailable(), relation.allTables());
  }

  /** Refuses unless the caller could add these relations, or append to them. */
  public void checkAddition(
      Caller caller, String name, List<RelationSchema> relations, boolean append) {
    DatasetName.checkWritable(name);

    checkSize(name, relations);
    if (!append && state.find(DatasetEntry.class, name).isEmpty()) {
      return;
    }
    DatasetEntry dataset = named(name);
    caller.mustOwn(dataset.owner(), "data set " + name);
    for (RelationSchema schema : relations) {
      Optional<DatasetEntry.StoredRelation> stored = dataset.find(schema.relation());
      if (stored.isPresent() && !append) {
        throw Refusal.badRequest(
            "data set %s already has %s; append to it (--append), or drop it first (accrete drop %1$s --relation %2$s)"
                .formatted(name, schema.relation()));
      }

      stored.ifPresent(relation -> checkSchema(name, relation.schema(), schema));
      try {
        stored.ifPresent(relation -> relation.schema().joinedWith(schema));
      } catch (InputError otherUnit) {
        throw Refusal.badRequest(String.valueOf(otherUnit.getMessage()));
      }
    }
  }

  /** A data set's entry is logged whole at each change, and listed in one reply. */
  private void checkSize(String name, List<RelationSchema> added) {
    Optional<DatasetEntry> dataset = state.find(DatasetEntry.class, name);
    Set<String> known = new TreeSet<>();
    dataset.ifPresent(
        found -> found.relations().forEach(each -> known.add(each.schema().relation())));
    List<RelationSchema> fresh =
        added.stream().filter(schema -> !known.contains(schema.relation())).toList();
    long mostBytes = Math.min(MOST_ENTRY_BYTES, state.view().catalogueBytes() / 8);
    if (!fresh.isEmpty()
        && dataset.map(state::bytesOf).orElse(0L) + Footprint.upTo(mostBytes, fresh) > mostBytes) {
      throw Refusal.badRequest(
          "the names and columns of data set %s would take more than %d MiB; use another data set, or give the nodes more --memory"
              .formatted(name, mostBytes >> 20));
    }
  }

  /** Makes each table all of its relation, whatever that was. Returns the new version. */
  long replace(Caller caller, String name, List<RelationSchema> outputs, List<Long> tables) {
    var dataset = state.find(DatasetEntry.class, name);
    List<Addition> additions = new ArrayList<>();
    for (int i = 0; i < tables.size(); i++) {
      Table answer = state.table(tables.get(i));
      additions.add(
          new Addition(
              outputs.get(i),
              answer,
              answer.statistics().rows(),
              Optional.empty(),
              true,
              RowOrigin.SAVED,
              false));
    }
    return put(caller, name, additions, SimulationRecords.afterWriting(dataset, outputs));
  }

  /** Refuses unless a relation that is declared this way can be read from the stored one. */
  public static void checkSchema(String dataset, RelationSchema stored, RelationSchema declared) {
    if (!stored.types().equals(declared.types())) {
      throw Refusal.badRequest(
          "schema mismatch: data set %s has %s, but the program declares %s; make the types agree"
              .formatted(dataset, declaration(stored), declaration(declared)));
    }
    // Columns go by position, and may be called anything but what another of them is stored as.
    List<String> storedNames = stored.columns().stream().map(DatasetManager::plain).toList();
    List<String> spelled = Links.columnsOf(stored);
    for (int column = 0; column < declared.arity(); column++) {
      String name = plain(declared.columns().get(column));
      int exact = stored.columns().indexOf(declared.columns().get(column));
      int meant =
          exact >= 0
              ? exact
              : storedNames.get(column).equals(name) ? column : storedNames.indexOf(name);
      if (meant >= 0
          && meant != column
          && !stored.columns().get(column).equals(declared.columns().get(column))
          && !spelled.get(column).equals(declared.columns().get(column))) {
        throw Refusal.badRequest(
            "schema mismatch: data set %s has %s, but the program declares %s, with %s as column %d and not %d; put the columns in the stored order"
                .formatted(
                    dataset,
                    declaration(stored),
                    declaration(declared),
                    declared.columns().get(column),
                    column + 1,
                    meant + 1));
      }
    }
  }

  /** Tools disagree on spelling, so {@code halo_id} and {@code haloId} count as one name. */
  private static String plain(String column) {
    return column.replace("_", "").toLowerCase(Locale.ROOT);
  }

  /** A relation as a program would declare it. */
  public static String declaration(RelationSchema schema) {
    return IntStream.range(0, schema.arity())
        .mapToObj(i ->
            schema.columns().get(i) + ": " + schema.types().get(i).name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", ", schema.relation() + "(", ")"));
  }

  /**
   * Refuses unless the caller could commit this load now. Returns the record that it would leave.
   */
  Optional<SimulationRecord> checkLoad(Caller caller, LoadRequest load) {
    new Removals(state, this).check(load);
    if (load.replacesRelations()) {
      checkSize(toChange(caller, load.dataset()).name(), load.relations());
    } else {
      checkAddition(caller, load.dataset(), load.relations(), load.append());
    }
    unfound.checkLoad(load);
    return SimulationRecords.afterLoad(state.find(DatasetEntry.class, load.dataset()), load);
  }

  /** What a load adds, given one table for each of its relations. */
  List<Addition> additionsOf(LoadEntry load, List<Long> tables) {
    LoadRequest request = load.request();
    Map<String, Integer> keys = request.clusterKeys();
    RowOrigin origin =
        request.simulation().isPresent() || !request.removedSnapshots().isEmpty()
            ? RowOrigin.SIMULATED
            : RowOrigin.LOADED;
    boolean joinsAnotherRun =
        request.simulation().isEmpty()
            && state
                .find(DatasetEntry.class, request.dataset())
                .flatMap(DatasetEntry::simulation)
                .isPresent();
    List<Addition> additions = new ArrayList<>();
    for (int i = 0; i < tables.size(); i++) {
      RelationSchema schema = request.relations().get(i);
      Optional<DatasetEntry.StoredRelation> replaced =
          request
              .removal()
              .flatMap(_ -> named(request.dataset()).find(schema.relation()))
              .filter(old -> new Removals(state, this).rewrites(request, old));
      Optional<DatasetEntry.StoredRelation> filtered =
          replaced.filter(_ -> !request.replacesRelations());
      Optional<RelationHistory> restored =
          Optional.ofNullable(request.histories().get(schema.relation()));
      additions.add(
          new Addition(
              filtered.map(DatasetEntry.StoredRelation::schema).orElse(schema),
              state.table(tables.get(i)),
              state.table(filtered.isPresent() ? tables.get(i) : load.id() + i).statistics().rows(),
              Optional.ofNullable(keys.get(schema.relation()))
                  .or(() -> filtered.flatMap(DatasetEntry.StoredRelation::clusterBy)),
              replaced.isPresent(),
              restored
                  .map(RelationHistory::origin)
                  .filter(own -> !(own.followsSimulation() && joinsAnotherRun))
                  .orElse(origin),
              restored.isPresent()));
    }
    state
        .find(DatasetEntry.class, request.dataset())
        .ifPresent(
            found -> additions.forEach(each -> UnrecordedTimeUnits.check(state, found, each)));
    return additions;
  }

  long put(
      Caller caller, String name, List<Addition> additions, Optional<SimulationRecord> simulation) {
    long version = workingState.issueVersion();
    DatasetEntry dataset =
        state
            .find(DatasetEntry.class, name)
            .orElse(DatasetEntry.empty(name, caller.analyst(), version));
    Map<String, DatasetEntry.StoredRelation> byName = new TreeMap<>();
    dataset.relations().forEach(stored -> byName.put(stored.name(), stored));
    long lastAppend = dataset.lastAppend();
    long pendingBytes = 0;
    for (Addition addition : additions) {
      RelationSchema schema = addition.schema();
      var fresh = new DatasetEntry.StoredRelation(schema, version, addition.origin());
      DatasetEntry.StoredRelation old = byName.getOrDefault(schema.relation(), fresh);
      state.cachedFrom(old.tables()).stream()
          .filter(kept -> addition.replaces() || !kept.survivesAppends())
          .forEach(workingState::remove);
      DatasetEntry.StoredRelation base = addition.replaces() ? fresh : old.joinedWith(schema);
      var extended =
          extend(dataset.owner(), base, addition, version, pendingBytes)
              .from(addition.originAfter(base.origin(), state.rows(base) > 0));
      pendingBytes += state.tableBytes(addition.table().id());
      boolean continues = !addition.replaces() || addition.origin() == RowOrigin.SIMULATED;
      if (continues && extended.version() > old.version()) {
        lastAppend = version;
      }
      byName.put(schema.relation(), addition.key().map(extended::clusteredBy).orElse(extended));
    }
    workingState.logAfterCommit(caller.analyst() + " added to data set " + name);
    workingState.put(
        dataset
            .with(List.copyOf(byName.values()), version)
            .recording(
                simulation.map(run ->
                    run.holding(relation ->
                        byName.containsKey(relation)
                            && byName.get(relation).origin().followsSimulation())))
            .appendedAt(lastAppend));
    return version;
  }

  /** A table with no rows changes no version, so it makes nothing stale. */
  private DatasetEntry.StoredRelation extend(
      String owner,
      DatasetEntry.StoredRelation old,
      Addition addition,
      long version,
      long pendingBytes) {
    Table table = addition.table();
    if (!old.tables().isEmpty() && addition.loadedRows() == 0) {
      return old;
    }
    List<Long> more = new ArrayList<>(state.rows(old.tables()) > 0 ? old.tables() : List.of());
    more.add(table.id());
    var span = new Table.Span(state.sourceOf(more.getFirst()), version, version);
    workingState.put(
        new TableDescription((table.inRuns() ? table : table.asLoaded()).spanning(span)));
    thinSample(owner, table.id(), more, pendingBytes);
    return old.in(List.copyOf(more)).grownBy(addition.loadedRows(), version);
  }

  /** Drops one relation, or else all. A data set goes with its last one. */
  public void drop(Caller caller, String name, Optional<String> relation, IfMatch ifMatch) {
    if (named(name).isTag() && relation.isEmpty()) {
      throw Refusal.badRequest(
          "%s is a tag; remove it with `accrete untag %s`".formatted(name, name.replace('@', ' ')));
    }
    DatasetEntry dataset = toChange(caller, name);
    long changed =
        relation.map(wanted -> stored(dataset, wanted).version()).orElse(dataset.version());
    String target = relation.map(each -> each + " in ").orElse("") + "data set " + name;
    ifMatch.require(target, new Versioned.Dataset(name).path());
    ifMatch.check(target, changed, dataset.version());
    boolean leavesSome = relation.isPresent() && dataset.relations().size() > 1;
    if (!leavesSome && !state.tagsOf(name).isEmpty()) {
      throw Refusal.badRequest(
          "data set %s cannot be dropped, or lose its last relation, while it has tags (%s); remove each with `accrete untag %1$s NAME`"
              .formatted(name, tagNames(name)));
    }
    workingState.logAfterCommit(
        caller.analyst()
            + " dropped "
            + relation.map(each -> each + " from ").orElse("")
            + "data set "
            + name);
    rememberStaleness(name, relation);
    long version = workingState.issueVersion();
    if (leavesSome) {
      state.cachedFrom(stored(dataset, relation.get()).tables()).forEach(workingState::remove);
      workingState.put(dataset.without(relation.get(), version));
    } else {
      workingState.remove(dataset);
    }
  }

  /** Comes before a drop; see {@link Staleness#beforeDrop}. */
  void rememberStaleness(String name, Optional<String> relation) {
    new OutrunReads(workingState, staleness()).mark(name, relation);
    staleness()
        .beforeDrop(name, relation)
        .forEach(recipe ->
            workingState.put(
                new RecipeEntry(
                    recipe, state.get(RecipeEntry.class, recipe.version()).baseline())));
  }

  /** Drops one cached table, or else all. A query that is using one keeps it until it ends. */
  public void dropViews(Caller caller, String name, Optional<Long> id, IfMatch ifMatch) {
    DatasetEntry dataset = toChange(caller, name);
    List<CachedIndex> chosen =
        state.cachedFrom(dataset.tables()).stream()
            .filter(cached -> id.isEmpty() || id.get() == cached.table())
            .toList();
    if (id.isPresent() && chosen.isEmpty()) {
      throw Refusal.notFound("data set " + name + " has no view " + id.get());
    }
    // A view's id is never used again, so only a drop of all of them could act twice.
    if (id.isEmpty()) {
      String target = "the cache of data set " + name;
      ifMatch.require(target, new Versioned.Dataset(name).path());
      ifMatch.check(target, dataset.lastViewDrop(), dataset.version());
      workingState.put(dataset.withoutViews(workingState.issueVersion()));
    }
    chosen.forEach(workingState::remove);
  }

  public LeaderReply list(String after, long mostBytes) {
    return new DatasetListing(state, staleness(), replicaTracker.lastReportedUnavailable())
        .list(after, mostBytes);
  }

  public LeaderReply find(String name, long mostBytes) {
    Page<DatasetStatus> page = Page.of(Stream.of(status(named(name))), mostBytes);
    return new LeaderReply.Datasets(page.items(), page.nextBytes());
  }

  DatasetStatus status(DatasetEntry dataset) {
    return new DatasetListing(state, staleness(), replicaTracker.lastReportedUnavailable())
        .status(dataset);
  }

  public List<DatasetStatus.TagStatus> tags(String name) {
    return new DatasetListing(state, staleness(), Set.of()).tags(named(name));
  }

  public List<RelationSchema> schemas(String name) {
    return named(name).relations().stream().map(DatasetEntry.StoredRelation::schema).toList();
  }

  void thinSample(String analyst, long added, List<Long> relation, long pendingBytes) {
    Table table = state.table(added);
    long rows = state.rows(relation);
    Table thinned =
        table.withSampleOf(
            budget.tableSampleBytes(analyst, table.statistics().rows(), rows, pendingBytes));
    if (thinned.statistics().sample().size() < table.statistics().sample().size()) {
      workingState.put(new TableDescription(thinned));
    }
  }

  static DatasetEntry.StoredRelation stored(DatasetEntry dataset, String relation) {
    List<String> known =
        dataset.relations().stream().map(stored -> stored.schema().relation()).toList();
    return dataset
        .find(relation)
        .orElseThrow(() ->
            Refusal.notFound(
                "data set %s has no relation '%s', only %s"
                    .formatted(dataset.name(), relation, String.join(", ", known))));
  }

  private String tagNames(String dataset) {
    return state.tagsOf(dataset).reversed().stream()
        .limit(20)
        .flatMap(tag -> DatasetName.parse(tag.name()).tag().stream())
        .collect(Collectors.joining(", "));
  }

  private Refusal unknown(String name) {
    DatasetName parsed = DatasetName.parse(name);
    if (parsed.tag().isPresent() && state.find(DatasetEntry.class, parsed.dataset()).isPresent()) {
      String tags = tagNames(parsed.dataset());
      return Refusal.notFound(
          "data set %s has no tag '%s'%s"
              .formatted(
                  parsed.dataset(),
                  parsed.tag().get(),
                  tags.isEmpty() ? "" : "; there are " + tags));
    }
    List<String> known =
        state.all(DatasetEntry.class).stream()
            .filter(each -> !each.isTag())
            .map(DatasetEntry::name)
            .limit(20)
            .toList();
    return Refusal.notFound(
        "unknown data set '%s'; %s"
            .formatted(
                name,
                known.isEmpty() ? "load one first" : "there are " + String.join(", ", known)));
  }
}
