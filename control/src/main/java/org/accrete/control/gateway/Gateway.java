package org.accrete.control.gateway;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.control.api.BackupFacts;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryInputs;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.api.Save;
import org.accrete.control.api.TimeAnswers;
import org.accrete.control.api.Timeline;
import org.accrete.control.api.Versioned;
import org.accrete.control.api.WrittenBlock;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.Page;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.core.time.WorkPhases;
import org.accrete.storage.Storage;
import org.accrete.storage.manifest.Manifest;

/** The {@link ClusterService} of one node: rows go to and from storage, the rest to the leader. */
public final class Gateway implements ClusterService {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  private final LeaderClient leaderClient;
  private final BlockUploader uploader;
  private final DistinctRowCounter rowCounter;
  private final TimeSurvey survey;
  private final Storage storage;
  private final Supplier<Manifest> manifest;
  private final Supplier<Optional<ClusterPolicy>> policy;
  private final LongPredicate wasRunning;
  private final Optional<Origin> origin;

  /** Makes a gateway. The manifest, and whether a query was running, are asked on any thread. */
  public Gateway(
      LeaderClient leaderClient,
      BlockUploader uploader,
      DistinctRowCounter rowCounter,
      TimeSurvey survey,
      Storage storage,
      Supplier<Manifest> manifest,
      Supplier<Optional<ClusterPolicy>> policy,
      LongPredicate wasRunning) {
    this.wasRunning = wasRunning;
    this.leaderClient = leaderClient;
    this.uploader = uploader;
    this.rowCounter = rowCounter;
    this.survey = survey;
    this.storage = storage;
    this.manifest = manifest;
    this.policy = policy;
    origin = Optional.empty();
  }

  private Gateway(Gateway shared, Origin origin) {
    wasRunning = shared.wasRunning;
    leaderClient = shared.leaderClient;
    uploader = shared.uploader;
    rowCounter = shared.rowCounter;
    survey = shared.survey;
    storage = shared.storage;
    manifest = shared.manifest;
    policy = shared.policy;
    this.origin = Optional.of(origin);
  }

  @Override
  public ClusterService from(Origin given) {
    return new Gateway(this, given);
  }

  @Override
  public CompletableFuture<Void> admit() {
    return order(new LeaderRequest.Admit());
  }

  @Override
  public CompletableFuture<Long> version(Versioned subject) {
    return ask(
        new LeaderRequest.FindVersion(subject),
        LeaderReply.Version.class,
        LeaderReply.Version::version);
  }

  @Override
  public CompletableFuture<ClusterReport> cluster() {
    return ask(
        new LeaderRequest.DescribeCluster(),
        LeaderReply.Cluster.class,
        LeaderReply.Cluster::status);
  }

  @Override
  public CompletableFuture<Void> drain(Caller caller, NodeId node, boolean draining) {
    return order(new LeaderRequest.Drain(caller, node, draining));
  }

  @Override
  public CompletableFuture<Long> date() {
    return ask(
        new LeaderRequest.FindDate(), LeaderReply.WallTime.class, LeaderReply.WallTime::millis);
  }

  @Override
  public CompletableFuture<ClusterPolicy> policy() {
    return ask(
        new LeaderRequest.FindPolicy(), LeaderReply.Policy.class, LeaderReply.Policy::policy);
  }

  @Override
  public Optional<ClusterPolicy> knownPolicy() {
    return policy.get();
  }

  @Override
  public CompletableFuture<ClusterPolicy> changePolicy(Caller caller, PolicyChange change) {
    return ask(
        new LeaderRequest.ChangePolicy(caller, change),
        LeaderReply.Policy.class,
        LeaderReply.Policy::policy);
  }

  @Override
  public CompletableFuture<Long> beginLoad(Caller caller, LoadRequest request) {
    return ask(
        new LeaderRequest.BeginLoad(caller, request),
        LeaderReply.Begun.class,
        LeaderReply.Begun::load);
  }

  @Override
  public CompletableFuture<Long> beginReplacement(Caller caller, LoadRequest request) {
    return ask(
        new LeaderRequest.BeginReplacement(caller, request),
        LeaderReply.Begun.class,
        LeaderReply.Begun::load);
  }

  @Override
  public CompletableFuture<Long> beginSnapshotDrop(
      Caller caller, String requestId, String dataset, SnapshotList snapshots) {
    return ask(
        new LeaderRequest.BeginSnapshotDrop(caller, requestId, dataset, snapshots),
        LeaderReply.Begun.class,
        LeaderReply.Begun::load);
  }

  @Override
  public CompletableFuture<WrittenBlock> writeBlock(
      Caller caller, long load, String relation, int block, RowBlock rows) {
    return uploader
        .put(
            new LeaderRequest.PlaceBlock(caller, load, relation, block, rows.types(), rows.rows()),
            rows.normalizeZeros())
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(Refusal.of(failure)));
  }

  @Override
  public CompletableFuture<ClusteringStatus> closeLoad(Caller caller, long load, long blocks) {
    LeaderRequest request = new LeaderRequest.CloseLoad(caller, load, blocks);
    return ask(request, LeaderReply.Clustering.class, LeaderReply.Clustering::status);
  }

  @Override
  public CompletableFuture<DatasetStatus> commitLoad(Caller caller, long load, long blocks) {
    LeaderRequest request = new LeaderRequest.CommitLoad(caller, load, blocks);
    return ask(request, LeaderReply.Datasets.class, reply -> reply.statuses().getFirst());
  }

  @Override
  public CompletableFuture<LoadStatus> loadStatus(Caller caller, long load) {
    return ask(
        new LeaderRequest.FindLoad(caller, load), LeaderReply.Load.class, LeaderReply.Load::status);
  }

  @Override
  public CompletableFuture<List<LoadStatus>> loads(Optional<String> dataset, LongConsumer reserve) {
    PagedListing.Pages<LoadStatus> pages =
        (last, mostBytes) ->
            ask(
                new LeaderRequest.ListLoads(
                    dataset, last.map(LoadStatus::id).orElse(-1L), mostBytes),
                LeaderReply.Loads.class,
                reply -> new Page<>(reply.statuses(), reply.nextBytes()));
    return new PagedListing<>(reserve, pages).collect();
  }

  @Override
  public CompletableFuture<Void> noteStored(Caller caller, long load, double done) {
    return order(new LeaderRequest.NoteStored(caller, load, done));
  }

  @Override
  public CompletableFuture<Void> abortLoad(Caller caller, long load) {
    return order(new LeaderRequest.AbortLoad(caller, load));
  }

  @Override
  public CompletableFuture<List<DatasetStatus>> datasets(LongConsumer reserve) {
    return new PagedListing<>(reserve, this::datasetsAfter)
        .collect()
        .thenCompose(rowCounter::count);
  }

  @Override
  public CompletableFuture<DatasetStatus> dataset(String name, LongConsumer reserve) {
    return new PagedListing<DatasetStatus>(
            reserve,
            (_, mostBytes) ->
                ask(
                    new LeaderRequest.FindDataset(name, mostBytes),
                    LeaderReply.Datasets.class,
                    reply -> new Page<>(reply.statuses(), reply.nextBytes())))
        .collect()
        .thenCompose(found -> rowCounter.countOne(found.getFirst()));
  }

  @Override
  public CompletableFuture<List<DatasetStatus.TagStatus>> tags(String dataset) {
    return ask(new LeaderRequest.ListTags(dataset), LeaderReply.Tags.class, LeaderReply.Tags::tags);
  }

  @Override
  public CompletableFuture<Void> tag(Caller caller, String requestId, String dataset, String tag) {
    return order(new LeaderRequest.AddTag(caller, requestId, dataset, tag));
  }

  @Override
  public CompletableFuture<Void> untag(
      Caller caller, String requestId, String dataset, String tag) {
    return order(new LeaderRequest.RemoveTag(caller, requestId, dataset, tag));
  }

  @Override
  public CompletableFuture<List<RelationSchema>> schemas(String dataset) {
    return ask(
        new LeaderRequest.FindSchemas(dataset),
        LeaderReply.Schemas.class,
        LeaderReply.Schemas::relations);
  }

  @Override
  public CompletableFuture<List<Save>> saves(String dataset) {
    return ask(
        new LeaderRequest.ListSaves(dataset), LeaderReply.Saves.class, LeaderReply.Saves::saves);
  }

  @Override
  public CompletableFuture<Recipe> recipe(long version) {
    return ask(
        new LeaderRequest.FindRecipe(version),
        LeaderReply.FoundRecipe.class,
        LeaderReply.FoundRecipe::recipe);
  }

  @Override
  public CompletableFuture<Void> restoreRecipe(Caller caller, RestoredRecipe restored) {
    return order(new LeaderRequest.RestoreRecipe(caller, restored));
  }

  @Override
  public CompletableFuture<Optional<SimulationRecord>> simulation(String dataset) {
    return ask(
        new LeaderRequest.FindSimulation(dataset),
        LeaderReply.Simulation.class,
        LeaderReply.Simulation::recorded);
  }

  @Override
  public CompletableFuture<Void> drop(Caller caller, String requestId, String dataset) {
    return order(new LeaderRequest.Drop(caller, requestId, dataset, Optional.empty()));
  }

  @Override
  public CompletableFuture<Void> dropRelation(
      Caller caller, String requestId, String dataset, String relation) {
    return order(new LeaderRequest.Drop(caller, requestId, dataset, Optional.of(relation)));
  }

  @Override
  public CompletableFuture<Void> dropViews(
      Caller caller, String requestId, String dataset, Optional<Long> id) {
    return order(new LeaderRequest.DropViews(caller, requestId, dataset, id));
  }

  @Override
  public CompletableFuture<QueryResult.Relation> storedRelation(
      String dataset, String relation, Optional<String> numbering) {
    return ask(
        new LeaderRequest.LocateRelation(dataset, relation, numbering),
        LeaderReply.StoredRelation.class,
        LeaderReply.StoredRelation::relation);
  }

  @Override
  public CompletableFuture<BackupFacts> beginBackup(
      Caller caller, String requestId, String dataset) {
    return ask(
        new LeaderRequest.BeginBackup(caller, requestId, dataset),
        LeaderReply.BackupBegun.class,
        LeaderReply.BackupBegun::facts);
  }

  @Override
  public CompletableFuture<Void> endBackup(Caller caller, String requestId) {
    return order(new LeaderRequest.EndBackup(caller, requestId));
  }

  @Override
  public CompletableFuture<QueryReport> submit(Caller caller, QueryRequest request) {
    return askStatus(new LeaderRequest.Submit(caller, request));
  }

  @Override
  public CompletableFuture<QueryReport> refuseSubmission(
      Caller caller, String requestId, Refusal why) {
    return askStatus(
        new LeaderRequest.RefuseSubmission(caller, requestId, RequestReceipt.Reason.of(why)));
  }

  @Override
  public CompletableFuture<String> explain(Caller caller, QueryRequest request) {
    return ask(
        new LeaderRequest.Explain(caller, request), LeaderReply.Text.class, LeaderReply.Text::text);
  }

  @Override
  public CompletableFuture<RefreshReport> refresh(Caller caller, String requestId, String dataset) {
    return ask(
        new LeaderRequest.BeginRefresh(caller, requestId, dataset),
        LeaderReply.Refresh.class,
        LeaderReply.Refresh::status);
  }

  @Override
  public CompletableFuture<RefreshReport> awaitRefresh(long id, Duration timeout) {
    return ask(
        new LeaderRequest.AwaitRefresh(id, TimeUnit.NANOSECONDS.convert(timeout)),
        LeaderReply.Refresh.class,
        LeaderReply.Refresh::status);
  }

  @Override
  public CompletableFuture<String> explainRefresh(Caller caller, String dataset, long recipe) {
    return ask(
        new LeaderRequest.ExplainRefresh(caller, dataset, recipe),
        LeaderReply.Text.class,
        LeaderReply.Text::text);
  }

  @Override
  public CompletableFuture<QueryReport> status(long query) {
    return await(query, Duration.ZERO);
  }

  @Override
  public CompletableFuture<QueryReport> await(long query, Duration timeout) {
    return askStatus(new LeaderRequest.Await(query, TimeUnit.NANOSECONDS.convert(timeout)))
        .exceptionally(failure -> {
          Refusal refusal = Refusal.of(failure);
          throw refusal.kind() == Refusal.Kind.UNAVAILABLE && wasRunning.test(query)
              ? new Refusal(Refusal.Kind.STALLED, refusal.getMessage())
              : refusal;
        });
  }

  @Override
  public CompletableFuture<Profile> profile(long query) {
    return ask(
        new LeaderRequest.FindProfile(query),
        LeaderReply.RuleCosts.class,
        LeaderReply.RuleCosts::profile);
  }

  @Override
  public CompletableFuture<WorkPhases> phases(long query) {
    return ask(
        new LeaderRequest.FindPhases(query), LeaderReply.Phases.class, LeaderReply.Phases::work);
  }

  @Override
  public CompletableFuture<TimeAnswers> timeIn(WorkPhases work, Optional<NodeId> only) {
    return survey.take(work, only);
  }

  @Override
  public CompletableFuture<Timeline> timeline(long query) {
    return ask(
        new LeaderRequest.FindTimeline(query),
        LeaderReply.Samples.class,
        LeaderReply.Samples::timeline);
  }

  @Override
  public CompletableFuture<QueryRequest> submission(long query) {
    return ask(
        new LeaderRequest.FindSubmission(query),
        LeaderReply.Submitted.class,
        LeaderReply.Submitted::request);
  }

  @Override
  public CompletableFuture<QueryInputs> inputs(long query) {
    return ask(
        new LeaderRequest.FindSubmission(query),
        LeaderReply.Submitted.class,
        LeaderReply.Submitted::inputs);
  }

  @Override
  public CompletableFuture<List<QueryReport>> queries(LongConsumer reserve) {
    return new PagedListing<>(reserve, this::queriesAfter).collect();
  }

  @Override
  public CompletableFuture<QueryReport> cancel(Caller caller, long query) {
    return askStatus(new LeaderRequest.Cancel(caller, query));
  }

  @Override
  public CompletableFuture<Void> forget(Caller caller, long query) {
    return order(new LeaderRequest.Forget(caller, query));
  }

  @Override
  public CompletableFuture<QueryResult> snapshot(Caller caller, long query) {
    return askAnswer(new LeaderRequest.TakeSnapshot(caller, query));
  }

  @Override
  public CompletableFuture<QueryResult> snapshot(long query, long sequence) {
    return ask(
        new LeaderRequest.FindSnapshot(query, sequence),
        LeaderReply.Outputs.class,
        LeaderReply.Outputs::result);
  }

  @Override
  public CompletableFuture<QueryResult> result(long query) {
    return askAnswer(new LeaderRequest.FindResult(query));
  }

  @Override
  public CompletableFuture<Void> checkResult(long query, Optional<Long> snapshot) {
    return order(new LeaderRequest.CheckResult(query, snapshot));
  }

  @Override
  public CompletableFuture<PartLease> read(Part part) {
    CompletableFuture<PartLease> read = new CompletableFuture<>();
    var _ =
        storage
            .read(part)
            .whenComplete((lease, failure) -> {
              if (failure != null) {
                read.completeExceptionally(whyUnreadable(part, failure));
              } else if (!read.complete(lease)) {
                lease.close();
              }
            });
    return leaderClient.within(
        READ_TIMEOUT, "no node that has part of the answer can be reached", read);
  }

  @Override
  public void suspect(Part part) {
    storage.suspect(part);
  }

  @Override
  public List<NodeId> holders(Part part) {
    List<Replicas> placement = manifest.get().placement();
    if (placement.isEmpty()) {
      return List.of();
    }
    Replicas replicas = placement.get(part.partitionAmong(placement.size()));
    return Stream.concat(Stream.of(replicas.owner()), replicas.backups().stream()).toList();
  }

  private CompletableFuture<Page<DatasetStatus>> datasetsAfter(
      Optional<DatasetStatus> last, long mostBytes) {
    return ask(
        new LeaderRequest.ListDatasets(last.map(DatasetStatus::name).orElse(""), mostBytes),
        LeaderReply.Datasets.class,
        reply -> new Page<>(reply.statuses(), reply.nextBytes()));
  }

  private CompletableFuture<Page<QueryReport>> queriesAfter(
      Optional<QueryReport> last, long mostBytes) {
    return ask(
        new LeaderRequest.ListQueries(last.map(QueryReport::id).orElse(0L), mostBytes),
        LeaderReply.Queries.class,
        reply -> new Page<>(reply.statuses(), reply.nextBytes()));
  }

  private Refusal whyUnreadable(Part part, Throwable failure) {
    return manifest.get().isDead(part.table())
        ? Refusal.notFound("these rows are gone: their snapshot or result expired, or was deleted")
        : Refusal.unavailable(Refusal.of(failure).getMessage());
  }

  private CompletableFuture<Void> order(LeaderRequest request) {
    return leaderClient.ask(request, origin).thenAccept(_ -> {});
  }

  private CompletableFuture<QueryReport> askStatus(LeaderRequest request) {
    return ask(request, LeaderReply.Queries.class, reply -> reply.statuses().getFirst());
  }

  private CompletableFuture<QueryResult> askAnswer(LeaderRequest request) {
    return ask(request, LeaderReply.Outputs.class, LeaderReply.Outputs::result);
  }

  private <R extends LeaderReply, T> CompletableFuture<T> ask(
      LeaderRequest request, Class<R> type, Function<R, T> content) {
    return leaderClient.ask(request, origin).thenApply(reply -> content.apply(type.cast(reply)));
  }
}
