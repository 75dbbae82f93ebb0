package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.api.Caller;
import org.accrete.control.api.IfMatch;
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
import org.accrete.control.pass.PassManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.FairShare;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.usage.ResourceUsage;

/**
 * Takes loads from their start to their commit. {@link LoadBlocks} collects the rows, and {@link
 * LoadClustering} gives them their layout. A load is acknowledged only after its tables are
 * committed and, in a later report version, two live hosts have vouched for each part. It also
 * waits for the {@link LastCopies}.
 */
public final class LoadManager {
  private static final int MOST_OPEN_LOADS = 256;

  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long POLL_MILLIS = 1000;

  /** A client that is there asks every second. */
  static final long SILENCE_MILLIS = 60_000;

  /** By then the nodes have deleted the files of a clustering that failed. */
  private static final long DELETION_MILLIS = 4_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final DatasetManager datasets;
  private final LoadClustering clustering;
  private final RestoredRecipes recipes;
  private final RestoredTags tags;
  private final Removals removals;
  private final LoadUsage usage;
  private final LoadRegistry registry;
  private final LoadBlocks blocks;
  private final LoadHistories histories;
  private final LoadListing listing;
  private final Map<Long, Long> fellBackAtMillis = new HashMap<>();

  public LoadManager(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      DatasetManager datasets,
      PassManager passes,
      PlannerThresholds thresholds) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.rebalancer = rebalancer;
    this.datasets = datasets;
    usage = new LoadUsage(workingState, replicaTracker);
    recipes = new RestoredRecipes(workingState, datasets);
    tags = new RestoredTags(workingState, datasets, recipes);
    removals = new Removals(state, datasets);
    clustering =
        new LoadClustering(
            workingState,
            replicaTracker,
            new LastCopies(workingState, replicaTracker),
            passes,
            removals,
            thresholds);
    registry = new LoadRegistry(workingState);
    blocks = new LoadBlocks(workingState, datasets, registry, passes.staged());
    histories = new LoadHistories(workingState, clustering, passes.staged());
    listing = new LoadListing(workingState, registry, histories, blocks, clustering, usage);
  }

  /** Begins a load that takes the place of the snapshots or relations that it brings. */
  public DeferredReply beginReplacing(Caller caller, LoadRequest request, IfMatch ifMatch) {
    return begin(caller, removals.replacing(caller, request, ifMatch));
  }

  public DeferredReply beginDropping(LeaderRequest.BeginSnapshotDrop drop, IfMatch ifMatch) {
    return begin(
        drop.caller(),
        removals.dropping(
            drop.caller(), drop.requestId(), drop.dataset(), drop.snapshots(), ifMatch));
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

    tags.check(request);
    datasets.checkLoad(caller, request);
    datasets.budget().checkRoomToLoad(caller.analyst());
    if (request.removedSnapshots().isEmpty() || request.simulation().isPresent()) {
      datasets.budget().checkRoomToStore(caller);
    }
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
    registry.add(
        new LoadEntry(
            id,
            caller,
            request,
            LoadEntry.Phase.OPEN,
            List.of(),
            ResourceUsage.NONE,
            false,
            true,
            state.counters().lastVersion(),
            clustering.groupings(request)));
    workingState.put(new RequestReceipt(name, id, workingState.millis()));
    return new LeaderReply.Begun(id);
  }

  public LeaderReply place(NodeId gateway, LeaderRequest.PlaceBlock request) {
    return blocks.place(gateway, request);
  }

  public DeferredReply record(NodeId gateway, LeaderRequest.RecordBlocks request) {
    return blocks.record(gateway, request);
  }

  /** A recipe with many facts waits for room in the log. */
  public DeferredReply restore(Caller caller, RestoredRecipe restored) {
    return () -> {
      if (!workingState.tryReserveLog(restored.recipe().request().bytes())) {
        return Optional.empty();
      }
      recipes.stage(registry.owned(caller, restored.load()), restored);
      return Optional.of(new LeaderReply.Done());
    };
  }

  public DeferredReply commit(Caller caller, long id, long count) {
    if (registry.isForgotten(caller, id)) {
      // Any other refusal would say that no earlier copy of this request has committed it.
      throw Refusal.gone(
          "load "
              + id
              + " ended over 30 minutes ago, and the cluster no longer knows how; start it again"
              + " unless the data set has its rows");
    }
    registry.owned(caller, id);
    DeferredReply safe =
        () ->
            isClosed(registry.owned(caller, id), count)
                ? acknowledge(registry.find(id))
                : Optional.empty();
    return safe.within(workingState, TIMEOUT_MILLIS, () -> whyUnsafe(registry.find(id)));
  }

  /** Closes the load, and says within a second or so how its clustering stands. */
  public DeferredReply awaitClustering(Caller caller, long id, long count) {
    registry.owned(caller, id);
    DeferredReply ended =
        () ->
            !isClosed(registry.owned(caller, id), count) || clustering.isRunning(registry.find(id))
                ? Optional.empty()
                : Optional.of(clustering.status(registry.find(id)));
    return ended.within(workingState, POLL_MILLIS, () -> clustering.status(registry.find(id)));
  }

  public LoadListing listing() {
    return listing;
  }

  public void recordRecovery(String cause, long atMillis) {
    histories.recordRecovery(cause, atMillis);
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
    blocks.step();
    usage.step();
    histories.step();
    state
        .all(LoadEntry.class)
        .forEach(load ->
            clustering.holdBackIfStalled(load, registry.idleMillis(load.id()) > SILENCE_MILLIS));
    registry.expired().forEach(this::expire);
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

  /**
   * Closes the load and has its passes run, unless the log is full or the cluster is about to
   * repartition.
   */
  private boolean isClosed(LoadEntry load, long expected) {
    if (load.phase() == LoadEntry.Phase.OPEN) {
      requireUnchanged(load);
      if (rebalancer.holdsLoads() || !blocks.close(load, expected)) {
        return false;
      }
      workingState.put(load.in(LoadEntry.Phase.CLOSING));
      workingState.put(state.epoch().nextReportVersion());
    }
    clustering.begin(registry.find(load.id()));
    return true;
  }

  /** A load that can no longer be committed is given up, which frees its tables. */
  private void requireUnchanged(LoadEntry load) {
    try {
      removals.check(load.request());
    } catch (Refusal refusal) {
      end(load, refusal);
      throw refusal;
    }
  }

  private Optional<LeaderReply> acknowledge(LoadEntry load) {
    LoadRequest request = load.request();
    if (load.phase() == LoadEntry.Phase.CLOSING) {
      requireUnchanged(load);
      Optional<String> failure = clustering.failure(load);
      if (failure.isPresent() && !request.removedSnapshots().isEmpty()) {
        return Optional.of(
            fail(load, "the rows that stay could not be rewritten: " + failure.get()));
      }
      if (clustering.isRunning(load)
          || clustering.fallsBack(load)
          || clustering.awaitsLastCopy(load)
          || clustering.awaitsRewrite(load)) {
        return Optional.empty();
      }

      List<Long> tables = clustering.finalTables(load);
      if (!tables.stream().allMatch(replicaTracker::isSafe)) {
        return failIfBlocksHaveNoRoom(load);
      }
      // This refusal may pass, so it does not end the load.
      datasets.unfound().checkLoad(request);
      try {
        store(load, tables);
      } catch (Refusal refusal) {
        end(load, refusal);
        return Optional.of(new LeaderReply.Refused(refusal.kind(), refusal.getMessage()));
      }
      recipes.discard(load);
      histories.commit(load);
      usage.commit(load);
      clustering.end(load);
    }
    DatasetEntry dataset =
        state
            .find(DatasetEntry.class, request.dataset())
            .orElse(DatasetEntry.empty(request.dataset(), load.caller().analyst(), 0));
    LoadStatus cost = listing.status(registry.find(load.id()));
    return Optional.of(new LeaderReply.Datasets(List.of(datasets.status(dataset).afterLoad(cost))));
  }

  private void store(LoadEntry load, List<Long> tables) {
    LoadRequest request = load.request();
    Optional<DatasetEntry> before = state.find(DatasetEntry.class, request.dataset());
    tags.check(request);
    Optional<SimulationRecord> simulation = datasets.checkLoad(load.caller(), request);
    SimulationRecords.checkNotOvertaken(load, before);
    Optional<DatasetEntry> recognized = SimulationRecords.recognized(state, request);
    List<DatasetManager.Addition> brought = datasets.additionsOf(load, tables);
    List<DatasetManager.Addition> taken =
        recognized
            .or(() -> before)
            .map(dataset -> new SnapshotCoverage(state, dataset, request).fitting(brought))
            .orElse(brought);

    recognized.ifPresent(workingState::put);
    tags.commit(load, taken, simulation);
    before.ifPresent(dataset -> UnrecordedSaves.outdate(workingState, dataset, request));
    recipes.adopt(load, Optional.empty());
  }

  /** A load whose clustering has failed has waited for room once, and does not wait again. */
  private Optional<LeaderReply> failIfBlocksHaveNoRoom(LoadEntry load) {
    if (load.replacesBlocks()) {
      return Optional.empty();
    }
    long now = workingState.millis();
    return now - fellBackAtMillis.computeIfAbsent(load.id(), _ -> now) < DELETION_MILLIS
        ? Optional.empty()
        : replicaTracker.diskFault(DiskUsage::isFull).map(fault -> fail(load, fault));
  }

  /** Nothing has been promised yet, so a load that lost both copies of a block is given up. */
  private LeaderReply whyUnsafe(LoadEntry load) {
    if ((clustering.isRunning(load) || clustering.awaitsLastCopy(load))
        && !clustering.hasLostBothCopies(load)) {
      return unavailable("the rows are still being clustered or copied; repeat the commit");
    } else if (clustering.awaitsRewrite(load) && !clustering.hasLostBothCopies(load)) {
      return unavailable(
          "a relation that has lost rows in a refresh must first be rewritten, which needs room on"
              + " the disks and every copy of the data; repeat the commit");
    }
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
    registry.recordFailure(load, why);
  }

  private void discard(LoadEntry load) {
    recipes.discard(load);
    clustering.end(load);
    blocks.forget(load);
    usage.forget(load);
    histories.forget(load);
    listing.forget(load);
    fellBackAtMillis.remove(load.id());
    registry.remove(load);
  }

  private static LeaderReply unavailable(String reason) {
    return new LeaderReply.Refused(Refusal.Kind.UNAVAILABLE, reason);
  }
}
