package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.TableParts;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.query.FairShare;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.usage.ResourceUsage;

/**
 * Loads.
 *
 * <p>A block is named by its relation and number, and only the first record of it counts, so a
 * client may send it any number of times, to any nodes. Records are committed as they come, so no
 * fault sends a load back to its start. A load is acknowledged only after its tables are committed
 * and, in a later report version, two live hosts have vouched for each part.
 */
public final class LoadManager {
  private static final int MOST_OPEN_LOADS = 256;
  private static final long ABANDONED_AFTER_MILLIS = 15 * 60_000;
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long POLL_MILLIS = 1000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final DatasetManager datasets;
  private final LoadClustering clustering;
  private final RestoredRecipes recipes;
  private final LoadUsage usage;
  private final Map<Long, LoadingTable> loadingTables = new HashMap<>();
  private final Map<Long, Long> touchedAtMillis = new TreeMap<>();
  private long listedForReportVersion;

  public LoadManager(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      DatasetManager datasets,
      ClusteringQueries queries,
      CatalogueGc catalogueGc) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.rebalancer = rebalancer;
    this.datasets = datasets;
    usage = new LoadUsage(workingState, replicaTracker);
    recipes = new RestoredRecipes(workingState, datasets);
    clustering = new LoadClustering(state, replicaTracker, queries, catalogueGc);
    state
        .all(LoadEntry.class)
        .forEach(load -> touchedAtMillis.put(load.id(), workingState.millis()));
  }

  public DeferredReply begin(Caller caller, LoadRequest request) {
    List<RelationSchema> relations = request.relations();
    if (relations.isEmpty()
        || relations.stream().map(RelationSchema::relation).distinct().count() < relations.size()) {
      throw Refusal.badRequest("a load needs at least one relation, and each only once");
    }
    LoadClustering.check(request);
    DeferredReply begun =
        () -> rebalancer.prepare() ? Optional.of(open(caller, request)) : Optional.empty();
    return begun.within(
        workingState, TIMEOUT_MILLIS, () -> unavailable("the cluster is still forming"));
  }

  private LeaderReply open(Caller caller, LoadRequest request) {
    String name = RequestReceipt.name("load", caller, request.requestId());

    datasets.checkLoad(caller, request);
    datasets.budget().checkRoomToLoad(caller.analyst());
    datasets.diskShares().checkRoomToStore(caller);
    List<LoadEntry> open =
        state.all(LoadEntry.class).stream()
            .filter(load -> load.phase() != LoadEntry.Phase.COMMITTED)
            .toList();
    long own = open.stream().filter(load -> load.caller().equals(caller)).count();
    if (!FairShare.allows(own, open.size(), MOST_OPEN_LOADS)) {
      throw Refusal.unavailable(
          "%d loads are open, %d of them yours; finish or abort some".formatted(open.size(), own));
    }
    long id = workingState.issueTables(request.relations().size());
    workingState.put(
        new LoadEntry(id, caller, request, LoadEntry.Phase.OPEN, 0, ResourceUsage.NONE, false));
    workingState.put(new RequestReceipt(name, id, workingState.millis()));
    touchedAtMillis.put(id, workingState.millis());
    return new LeaderReply.Begun(id);
  }

  public LeaderReply place(NodeId gateway, LeaderRequest.PlaceBlock request) {
    LoadEntry load = owned(request.caller(), request.load());
    List<RelationSchema> relations = load.request().relations();
    int index =
        relations.stream().map(RelationSchema::relation).toList().indexOf(request.relation());
    if (index < 0 || !relations.get(index).types().equals(request.types()) || request.block() < 0) {
      throw Refusal.badRequest(
          "block %d of %s, with columns %s, is none of this load's: %s"
              .formatted(
                  request.block(),
                  request.relation(),
                  request.types(),
                  relations.stream().map(DatasetManager::declaration).toList()));
    }
    long table = load.id() + index;
    boolean staged = load.stagedTables().contains(table);
    if (!has(load, table, request.block())) {
      datasets.budget().checkRoomToLoad(load.caller().analyst());
      datasets.diskShares().checkRoomToStore(load.caller());
      return loadingTable(table).slot(request, gateway, staged, state.view());
    }
    return staged && load.phase() == LoadEntry.Phase.CLOSING
        ? new LeaderReply.BlockPlacement(
            table, closedPart(table, request.block()).orElseThrow().partition(), 0, 0)
        : new LeaderReply.Done();
  }

  /** A block with a large sample waits for room in the log. */
  public DeferredReply record(LeaderRequest.RecordBlock request) {
    return () -> {
      if (!workingState.tryReserveLog(request.block().heapBytes())) {
        return Optional.empty();
      }
      recordNow(request);
      return Optional.of(new LeaderReply.Done());
    };
  }

  /** A recipe with many facts waits for room in the log. */
  public DeferredReply restore(Caller caller, RestoredRecipe restored) {
    return () -> {
      if (!workingState.tryReserveLog(restored.recipe().request().bytes())) {
        return Optional.empty();
      }
      recipes.stage(owned(caller, restored.load()), restored);
      return Optional.of(new LeaderReply.Done());
    };
  }

  private void recordNow(LeaderRequest.RecordBlock request) {
    Part part = request.block().part();
    LoadEntry load = find(request.load());
    if (!has(load, part.table(), part.ordinal())) {
      String analyst = load.caller().analyst();
      Statistics thinned =
          request.block().statistics().withSampleOf(datasets.budget().blockSampleBytes(analyst));
      LoadedBlock block = loadingTable(part.table()).add(new LoadedBlock(part, thinned));
      workingState.put(block);
      datasets.budget().chargeOpen(analyst, block.heapBytes());
      datasets.diskShares().chargeBlock(analyst, part);
      // A holder that has restarted since may have come back without the block.
      boolean isDoubtful =
          !state.view().isWherePlaced(part, request.holders())
              || state.view().holdersVersion(state.view().partitionOf(part))
                  != request.holdersVersion();
      if (isDoubtful && !load.stagedTables().contains(part.table())) {
        workingState.put(state.epoch().nextReportVersion());
      }
    }
  }

  public DeferredReply commit(Caller caller, long id, long blocks) {
    if (isForgotten(caller, id)) {
      // A final refusal would say that no earlier copy of this request has committed it.
      throw Refusal.unavailable(
          "load "
              + id
              + " ended over 30 minutes ago, and the cluster no longer knows how; start it again"
              + " unless the data set has its rows");
    }
    owned(caller, id);
    DeferredReply safe =
        () -> isClosed(owned(caller, id), blocks) ? acknowledge(find(id)) : Optional.empty();
    return safe.within(workingState, TIMEOUT_MILLIS, () -> whyUnsafe(find(id)));
  }

  /** Closes the load, and says within a second or so how its clustering stands. */
  public DeferredReply awaitClustering(Caller caller, long id, long blocks) {
    owned(caller, id);
    DeferredReply ended =
        () ->
            !isClosed(owned(caller, id), blocks) || clustering.isRunning(find(id))
                ? Optional.empty()
                : Optional.of(clustering.status(find(id)));
    return ended.within(workingState, POLL_MILLIS, () -> clustering.status(find(id)));
  }

  public LoadStatus status(Caller caller, long id) {
    return usage.status(owned(caller, id));
  }

  public void report(FileReport report) {
    usage.record(report);
  }

  public void abort(Caller caller, long id) {
    Optional<LoadEntry> load = state.find(LoadEntry.class, id);
    load.ifPresent(found -> caller.mustOwn(found.caller().analyst(), "load " + id));
    if (load.filter(found -> found.phase() == LoadEntry.Phase.COMMITTED).isPresent()) {
      throw Refusal.badRequest("load " + id + " is committed, so it is too late to abort it");
    }
    load.ifPresent(found -> end(found, Refusal.notFound("load " + id + " was aborted")));
  }

  /** Must be called after whatever may raise the report version, and before that is committed. */
  public void step() {
    if (listedForReportVersion != state.epoch().reportVersion()) {
      listedForReportVersion = state.epoch().reportVersion();
      listBlocks();
    }
    usage.step();
    forgetAbandoned();
  }

  /**
   * Lists the blocks so far as their tables' parts, so that copies that were just lost or moved are
   * made again. Listing each block as it came would have every node hear of every one.
   */
  private void listBlocks() {
    for (LoadEntry load : state.all(LoadEntry.class)) {
      if (load.phase() == LoadEntry.Phase.OPEN) {
        load.tables().stream()
            .map(table -> new TableParts(table, loadingTable(table).parts()))
            .filter(now -> !state.find(TableParts.class, now.table()).equals(Optional.of(now)))
            .forEach(workingState::put);
      }
    }
  }

  private void forgetAbandoned() {
    touchedAtMillis.keySet().stream()
        .filter(id -> idleMillis(id) > ABANDONED_AFTER_MILLIS)
        .map(id -> state.get(LoadEntry.class, id))
        // A committed load stands for its commit's receipt.
        .filter(load ->
            load.phase() != LoadEntry.Phase.COMMITTED
                || idleMillis(load.id()) > RequestReceipt.KEPT_MILLIS)
        .toList()
        .forEach(this::expire);
  }

  private void expire(LoadEntry load) {
    if (load.phase() == LoadEntry.Phase.COMMITTED) {
      discard(load);
    } else {
      end(
          load,
          Refusal.notFound("load " + load.id() + " was left idle for 15 minutes; start it again"));
    }
  }

  private long idleMillis(long load) {
    return workingState.millis() - touchedAtMillis.getOrDefault(load, workingState.millis());
  }

  /** Closes the load if it is open and there is room in the log. */
  private boolean isClosed(LoadEntry load, long expected) {
    if (load.phase() != LoadEntry.Phase.OPEN) {
      return true;
    }
    long stored =
        load.tables().stream().mapToLong(table -> loadingTable(table).parts().size()).sum();
    if (stored != expected) {
      throw Refusal.badRequest(
          "load %d has %d blocks, not %d; send the rest, or abort it"
              .formatted(load.id(), stored, expected));
    }
    List<Table> tables = load.tables().stream().map(table -> describe(load, table)).toList();
    if (!workingState.tryReserveLog(
        tables.stream().mapToLong(table -> table.statistics().heapBytes()).sum())) {
      return false;
    }
    tables.forEach(table -> workingState.putTable(table, loadingTable(table.id()).parts()));
    forgetBlocks(load);
    workingState.put(clustering.begin(load).in(LoadEntry.Phase.CLOSING));
    workingState.put(state.epoch().nextReportVersion());
    return true;
  }

  /** All the tables of a load enter the log together, so their samples share what a stage's do. */
  private Table describe(LoadEntry load, long table) {
    List<RelationSchema> relations = load.request().relations();
    List<Type> types = relations.get((int) (table - load.id())).types();
    return new Table(
            table, types, new Route.Anywhere(), List.of(), loadingTable(table).statistics())
        .withSampleOf(Statistics.STAGE_SAMPLE_BYTES / relations.size());
  }

  private Optional<LeaderReply> acknowledge(LoadEntry load) {
    LoadRequest request = load.request();
    if (load.phase() == LoadEntry.Phase.CLOSING) {
      if (clustering.isRunning(load)) {
        return Optional.empty();
      }
      Optional<String> failure = clustering.failure(load);
      if (failure.isPresent()) {
        return Optional.of(fail(load, failure.get()));
      }
      List<Long> tables = clustering.finalTables(load);
      if (!tables.stream().allMatch(replicaTracker::isSafe)) {
        return Optional.empty();
      }
      datasets.add(load.caller(), request, tables);
      UnrecordedSaves.outdate(workingState, datasets.named(request.dataset()), request);
      recipes.adopt(load);
      usage.commit(load);
      clustering.end(load);
    }
    DatasetEntry dataset =
        state
            .find(DatasetEntry.class, request.dataset())
            .orElse(DatasetEntry.empty(request.dataset(), load.caller().analyst(), 0));
    LoadStatus cost = usage.status(find(load.id()));
    return Optional.of(new LeaderReply.Datasets(List.of(datasets.status(dataset).afterLoad(cost))));
  }

  /** Nothing has been promised yet, so a load that lost both copies of a block is given up. */
  private LeaderReply whyUnsafe(LoadEntry load) {
    Optional<String> failure =
        !clustering.hasLostBothCopies(load)
            ? replicaTracker.diskFault()
            : Optional.of(
                "both copies of a block were lost (" + replicaTracker.describeDownNodes() + ")");
    if (failure.isEmpty()) {
      return unavailable(
          "the load is not on two hosts yet (" + replicaTracker.describeDownNodes() + ")");
    }
    return fail(load, failure.get());
  }

  private LeaderReply fail(LoadEntry load, String reason) {
    Refusal failure = Refusal.failed(reason + "; nothing was loaded");
    end(load, failure);
    return new LeaderReply.Refused(failure.kind(), failure.getMessage());
  }

  /** Gives up a load, whose later requests are refused for this reason. */
  private void end(LoadEntry load, Refusal why) {
    discard(load);
    workingState.put(
        RequestReceipt.refused(failureOf(load.caller(), load.id()), why, workingState.millis()));
  }

  private boolean isForgotten(Caller caller, long id) {
    return id < state.counters().nextTable()
        && state.find(LoadEntry.class, id).isEmpty()
        && state.find(RequestReceipt.class, failureOf(caller, id)).isEmpty();
  }

  /** Names the receipt that says why a load failed, for a client that did not hear it at once. */
  private static String failureOf(Caller owner, long load) {
    return RequestReceipt.name("failed-load", owner, Long.toString(load));
  }

  private Optional<Part> closedPart(long table, int block) {
    return state.hasTable(table)
        ? state.parts(table).stream().filter(part -> part.ordinal() == block).findAny()
        : Optional.empty();
  }

  /** Whether the block is part of the load already. Refuses if it no longer can become so. */
  private boolean has(LoadEntry load, long table, int block) {
    if (load.phase() == LoadEntry.Phase.OPEN) {
      return loadingTable(table).has(block);
    }
    if (closedPart(table, block).isPresent()) {
      return true;
    } else if (!state.hasTable(table)) {
      throw Refusal.unavailable(
          "load " + load.id() + " has ended, and no longer knows whether it had this block");
    }
    throw Refusal.failed("load " + load.id() + " is being committed, and takes no more blocks");
  }

  private void discard(LoadEntry load) {
    recipes.discard(load);
    clustering.end(load);
    forgetBlocks(load);
    usage.forget(load);
    touchedAtMillis.remove(load.id());
    workingState.remove(load);
  }

  private void forgetBlocks(LoadEntry load) {
    datasets.budget().recountSoon();
    for (long table : load.tables()) {
      loadingTables.remove(table);
      state.all(LoadedBlock.class, table).forEach(workingState::remove);
    }
  }

  private LoadingTable loadingTable(long table) {
    return loadingTables.computeIfAbsent(
        table,
        _ ->
            new LoadingTable(
                table, state.view().placement().size(), state.all(LoadedBlock.class, table)));
  }

  private LoadEntry owned(Caller caller, long id) {
    Optional<RequestReceipt.Reason> failure =
        state.find(RequestReceipt.class, failureOf(caller, id)).flatMap(RequestReceipt::refusal);
    if (failure.isPresent()) {
      throw failure.get().toRefusal();
    }
    LoadEntry load = find(id);
    caller.mustOwn(load.caller().analyst(), "load " + id);
    return load;
  }

  private LoadEntry find(long id) {
    LoadEntry load =
        state
            .find(LoadEntry.class, id)
            .orElseThrow(() ->
                Refusal.notFound(
                    "load "
                        + id
                        + " has failed, was aborted or left idle, or was committed over 30 minutes"
                        + " ago; start it again unless the data set has its rows"));
    touchedAtMillis.put(id, workingState.millis());
    return load;
  }

  private static LeaderReply unavailable(String reason) {
    return new LeaderReply.Refused(Refusal.Kind.UNAVAILABLE, reason);
  }
}
