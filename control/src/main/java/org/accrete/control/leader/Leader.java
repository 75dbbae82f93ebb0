package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.control.data.CatalogueGc;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.LoadManager;
import org.accrete.control.data.RelationReads;
import org.accrete.control.data.ReplicationPolicy;
import org.accrete.control.data.RewriteManager;
import org.accrete.control.data.SavedRelations;
import org.accrete.control.data.Tags;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.MembershipManager;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.pass.PassManager;
import org.accrete.control.query.QueryManager;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.PolicyEntry;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageDecisions;

/**
 * One coordinator, for one term as leader. It starts from the committed state alone and with a new
 * epoch, and is thrown away whole when it ends, so there is no stepping down to get wrong.
 */
public final class Leader {
  /** How long a commit is held back for a plan that could join it. */
  private static final long PLANNING_GRACE_NANOS = 5_000_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final MembershipManager membership;
  private final DatasetManager datasets;
  private final SavedRelations saves;
  private final Tags tags;
  private final PassManager passes;
  private final LoadManager loads;
  private final RewriteManager rewrites;
  private final RelationReads reads;
  private final QueryManager queries;
  private final CatalogueGc catalogueGc;
  private final ArchiveReader archives;
  private final DatasetRecorder recorder;
  private final DatasetSalvage salvage;
  private final ReplicationPolicy replication;
  private final StageDecisions decisions;
  private final PendingRequests requests;
  private final RequestLedger ledger;
  private final SettingVersions settings;
  private final AgreedDate date;
  private long flushBy = Long.MAX_VALUE;

  /**
   * Begins a term.
   *
   * @param author different for every term of every node
   * @param predecessorSilentNanos for how long this node has not heard from the last leader, if it
   *     ever did
   */
  public Leader(
      LeaderContext context,
      long author,
      OptionalLong predecessorSilentNanos,
      Consumer<ControlMessage.Update> publisher) {
    this.context = context;
    workingState = new WorkingState(context, author, publisher);
    replicaTracker = new ReplicaTracker(workingState.state());
    rebalancer = new Rebalancer(context, workingState, replicaTracker);
    datasets = new DatasetManager(workingState, replicaTracker);

    passes =
        new PassManager(
            workingState,
            replicaTracker,
            context.thresholds().broadcastRows(),
            context.taskValues());
    queries =
        new QueryManager(
            context.alsoKnowing(passes.stages()::progress),
            workingState,
            replicaTracker,
            rebalancer,
            datasets,
            passes,
            () -> membership().silentMembers());
    saves = new SavedRelations(workingState, datasets);
    tags = new Tags(workingState, datasets);
    replication = new ReplicationPolicy(workingState, replicaTracker);
    catalogueGc = new CatalogueGc(workingState, queries::archive);
    archives = new ArchiveReader(context, workingState);

    loads =
        new LoadManager(
            workingState, replicaTracker, rebalancer, datasets, passes, context.thresholds());
    rewrites =
        new RewriteManager(
            workingState, replicaTracker, datasets, queries, catalogueGc, context.thresholds());
    recorder = new DatasetRecorder(context, workingState, replicaTracker);
    salvage =
        new DatasetSalvage(
            context,
            workingState,
            replicaTracker,
            datasets.unfound(),
            new ArchiveSalvage(workingState, datasets.unfound(), catalogueGc),
            loads,
            queries);
    reads = new RelationReads(workingState, datasets);
    membership =
        new MembershipManager(
            context,
            workingState,
            replicaTracker,
            rebalancer,
            (cause, atMillis) -> {
              queries.recordRecovery(cause, atMillis);
              loads.recordRecovery(cause, atMillis);
            },
            queries::fitIn,
            predecessorSilentNanos);
    decisions = queries.decisions(membership);
    requests = new PendingRequests(workingState, context.sender());
    ledger = new RequestLedger(workingState);
    date = new AgreedDate(context, workingState);
    settings = new SettingVersions(workingState);
  }

  public boolean isDeposed() {
    return workingState.failed();
  }

  public MembershipManager membership() {
    return membership;
  }

  public void probeAnswered(NodeId from, ControlMessage.ProbeReply reply) {
    date.heard(from, reply.wallMillis());
    membership.probeAnswered(from, reply);
  }

  public void report(FileReport report) {
    replicaTracker.record(report);
    loads.report(report);
    salvage.report(report);
  }

  public void decide(Consumer<StageDecisions> decision) {
    if (membership.hasStartedEpoch()) {
      decision.accept(decisions);
    }
  }

  public void ask(NodeId from, ControlMessage.Call call) {
    Optional<String> outage = context.folder().reasonNotSynced();
    if (outage.isPresent()) {
      // An ordinary reply would wait for that sync, and the client would never learn why.
      LeaderReply refusal = new LeaderReply.Refused(Refusal.Kind.UNAVAILABLE, outage.get());
      context.sender().send(from, new ControlMessage.CallReply(call.id(), refusal));
    } else if (!membership.isReadyForClients() || salvage.holdsClients()) {
      context
          .sender()
          .send(from, new ControlMessage.CallReply(call.id(), new LeaderReply.Working()));

    } else {
      requests.accept(from, call, () -> admitUnlessExpired(from, call));
    }
  }

  public void step() {
    membership.step();
    if (!membership.hasStartedEpoch()) {
      return;
    }
    date.step();
    rebalancer.step();
    requests.step();
    passes.step();
    queries.step();
    requests.step();
    rewrites.step();
    loads.step();
    salvage.step();
    recorder.step();
    replication.step();
    catalogueGc.step();
    queries.enforceBudget(catalogueGc);
    long now = context.scheduler().nanos();
    flushBy = Math.min(flushBy, now + PLANNING_GRACE_NANOS);
    if (!queries.arePlanning() || now >= flushBy) {
      flushBy = Long.MAX_VALUE;
      workingState.flush();
    }
  }

  private DeferredReply admitUnlessExpired(NodeId from, ControlMessage.Call call) {
    Optional<Long> expiry = call.origin().flatMap(Origin::tokenExpiryMillis);
    if (expiry.isEmpty()) {
      return admit(from, call);
    }
    return date.whenKnown(millis -> {
      if (millis >= expiry.get()) {
        throw new Refusal(
            Refusal.Kind.UNAUTHENTICATED, "the token has expired; ask the operator for another");
      }
      return admit(from, call);
    });
  }

  private DeferredReply admit(NodeId from, ControlMessage.Call call) {
    // The node's clients would be told that their data is gone, and their loads would go astray.
    Optional<String> refusal =
        workingState.state().history().reasonNotToLead(from, call.position());
    if (refusal.isPresent()) {
      throw Refusal.unavailable(refusal.get());
    }
    call.origin()
        .ifPresent(origin ->
            workingState.state().policy().checkToken(origin.caller(), origin.tokenSerial()));
    LeaderRequest request = call.request();
    requireRightFolders(call);
    requireClientsHistory(call);
    IfMatch ifMatch = call.origin().map(Origin::ifMatch).orElse(IfMatch.NOT_REQUIRED);
    Supplier<DeferredReply> begin = () -> begin(from, request, ifMatch);
    Optional<Change> change = Change.of(request, call.origin());
    DeferredReply reply =
        archives.recalling(
            request,
            change,
            () ->
                change
                    .map(each -> ledger.once(each, begin, id -> repeat(request, id)))
                    .orElseGet(begin));
    return () -> {
      Optional<LeaderReply> ready = reply.poll();
      ready.ifPresent(_ -> requireRightFolders(call));
      if (ready.isPresent() && request instanceof LeaderRequest.Await await) {
        call.origin()
            .ifPresent(origin -> catalogueGc.retention().reported(await.query(), origin.caller()));
      }
      return ready;
    };
  }

  /**
   * The operator must still be able to see a conflict, and to waive it. No analyst is let in, since
   * the history that this log lacks may have revoked the token.
   */
  private void requireRightFolders(ControlMessage.Call call) {
    boolean analyst = call.origin().filter(origin -> !origin.caller().operator()).isPresent();
    boolean neededToResolve =
        switch (call.request()) {
          case LeaderRequest.DescribeCluster _, LeaderRequest.Admit _ -> true;
          case LeaderRequest.Drain drain -> membership.isInConflict(drain.node());
          case LeaderRequest.FindVersion(Versioned.Drain(NodeId node)) ->
              membership.isInConflict(node);
          default -> false;
        };
    if (analyst || !neededToResolve) {
      membership.requireNoConflict();
    }
  }

  /** A node's objection says more than the client's, and the status must still show it. */
  private void requireClientsHistory(ControlMessage.Call call) {
    call.origin()
        .flatMap(Origin::seen)
        .filter(_ -> !(call.request() instanceof LeaderRequest.DescribeCluster))
        .flatMap(workingState.state().history()::reasonNotToServe)
        .ifPresent(reason -> {
          membership.requireNoConflict();
          throw Refusal.unavailable(reason);
        });
  }

  /** The reply to a copy of a request that has a receipt, with this number. */
  private LeaderReply repeat(LeaderRequest request, long id) {
    return switch (request) {
      case LeaderRequest.Submit _, LeaderRequest.RefuseSubmission _ -> queries.submittedBefore(id);
      case LeaderRequest.BeginRefresh _ ->
          workingState.state().find(RefreshEntry.class, id).isPresent()
              ? queries.refreshes().status(id)
              : new LeaderReply.Refused(
                  Refusal.Kind.GONE,
                  "this request has already run as refresh " + id + ", whose report has gone");
      case LeaderRequest.BeginLoad _,
          LeaderRequest.BeginReplacement _,
          LeaderRequest.BeginSnapshotDrop _ ->
          new LeaderReply.Begun(id);
      case LeaderRequest.ChangePolicy r when r.change().newSerial().isPresent() ->
          new LeaderReply.Policy(workingState.state().policy().withLastSerial(id));
      case LeaderRequest.ChangePolicy _ -> new LeaderReply.Policy(workingState.state().policy());
      default -> new LeaderReply.Done();
    };
  }

  private DeferredReply begin(NodeId from, LeaderRequest request, IfMatch ifMatch) {
    return switch (request) {
      case LeaderRequest.Admit _ -> DeferredReply.of(new LeaderReply.Done());
      case LeaderRequest.FindVersion r ->
          DeferredReply.of(new LeaderReply.Version(version(r.subject())));
      case LeaderRequest.DescribeCluster _ -> DeferredReply.of(new LeaderReply.Cluster(describe()));
      case LeaderRequest.Drain r ->
          settings.change(new Versioned.Drain(r.node()), ifMatch, () -> done(() -> drain(r)));
      case LeaderRequest.BeginLoad r -> {
        queries.checkRoom(r.caller());
        yield loads.begin(r.caller(), r.load());
      }
      case LeaderRequest.BeginReplacement r -> {
        queries.checkRoom(r.caller());
        yield loads.beginReplacing(r.caller(), r.load(), ifMatch);
      }
      case LeaderRequest.BeginSnapshotDrop r -> {
        queries.checkRoom(r.caller());
        yield loads.beginDropping(r, ifMatch);
      }
      case LeaderRequest.PlaceBlock r -> DeferredReply.of(loads.place(from, r));
      case LeaderRequest.RecordBlocks r -> loads.record(from, r);
      case LeaderRequest.ReportPasses r -> passes.report(from, r.status());
      case LeaderRequest.RecordMerge r -> rewrites.record(r);
      case LeaderRequest.FailMerge r -> done(() -> rewrites.fail(r));
      case LeaderRequest.FindLoad r ->
          DeferredReply.of(new LeaderReply.Load(loads.listing().status(r.caller(), r.load())));
      case LeaderRequest.ListLoads r -> DeferredReply.of(loads.listing().list(r));
      case LeaderRequest.NoteStored r -> done(() -> loads.listing().noteStored(r));
      case LeaderRequest.CloseLoad r -> loads.awaitClustering(r.caller(), r.load(), r.blocks());
      case LeaderRequest.CommitLoad r -> loads.commit(r.caller(), r.load(), r.blocks());
      case LeaderRequest.AbortLoad r -> done(() -> loads.abort(r.caller(), r.load()));
      case LeaderRequest.ListDatasets r ->
          DeferredReply.of(datasets.list(r.after(), r.mostBytes()));
      case LeaderRequest.FindDataset r ->
          DeferredReply.of(datasets.find(r.dataset(), r.mostBytes()));
      case LeaderRequest.ListTags r ->
          DeferredReply.of(new LeaderReply.Tags(datasets.tags(r.dataset())));
      case LeaderRequest.AddTag r ->
          done(() ->
              tags.add(r.caller(), r.dataset(), r.tag(), ifMatch, context.wallClock().millis()));
      case LeaderRequest.RemoveTag r ->
          done(() -> tags.remove(r.caller(), r.dataset(), r.tag(), ifMatch));
      case LeaderRequest.FindSimulation r ->
          DeferredReply.of(new LeaderReply.Simulation(datasets.named(r.dataset()).simulation()));
      case LeaderRequest.FindSchemas r ->
          DeferredReply.of(new LeaderReply.Schemas(datasets.schemas(r.dataset())));
      case LeaderRequest.ListSaves r ->
          DeferredReply.of(new LeaderReply.Saves(saves.list(r.dataset())));
      case LeaderRequest.FindRecipe r ->
          DeferredReply.of(new LeaderReply.FoundRecipe(saves.recipe(r.version())));
      case LeaderRequest.RestoreRecipe r -> loads.restore(r.caller(), r.restored());
      case LeaderRequest.Drop r ->
          done(() -> datasets.drop(r.caller(), r.dataset(), r.relation(), ifMatch));
      case LeaderRequest.DropViews r ->
          done(() -> datasets.dropViews(r.caller(), r.dataset(), r.id(), ifMatch));
      case LeaderRequest.LocateRelation r ->
          DeferredReply.of(
              new LeaderReply.StoredRelation(
                  reads.locate(r.dataset(), r.relation(), r.numbering())));
      case LeaderRequest.BeginBackup r ->
          DeferredReply.of(
              new LeaderReply.BackupBegun(
                  reads.beginBackup(
                      r.caller(), r.requestId(), r.dataset(), saves.list(r.dataset()))));
      case LeaderRequest.EndBackup r -> done(() -> reads.endBackup(r.caller(), r.requestId()));
      case LeaderRequest.Submit r -> queries.submit(r.caller(), r.query(), ifMatch);
      case LeaderRequest.RefuseSubmission r -> throw r.reason().toRefusal();
      case LeaderRequest.Explain r -> queries.explain(r.caller(), r.query());
      case LeaderRequest.BeginRefresh r -> {
        queries.checkRoom(r.caller());
        yield DeferredReply.of(queries.refreshes().begin(r.caller(), r.requestId(), r.dataset()));
      }
      case LeaderRequest.AwaitRefresh r -> queries.refreshes().await(r.id(), r.timeoutNanos());
      case LeaderRequest.ExplainRefresh r ->
          queries.explainRefresh(r.caller(), r.dataset(), r.recipe());
      case LeaderRequest.Await r -> queries.await(r.query(), r.timeoutNanos());
      case LeaderRequest.FindSubmission r -> DeferredReply.of(queries.request(r.query()));
      case LeaderRequest.FindProfile r -> DeferredReply.of(queries.profile(r.query()));
      case LeaderRequest.FindPhases r -> DeferredReply.of(queries.phases(r.query()));
      case LeaderRequest.FindTimeline r -> DeferredReply.of(queries.timeline(r.query()));
      case LeaderRequest.FindDate _ ->
          date.whenKnown(millis -> DeferredReply.of(new LeaderReply.WallTime(millis)));
      case LeaderRequest.FindPolicy _ ->
          DeferredReply.of(new LeaderReply.Policy(workingState.state().policy()));
      case LeaderRequest.ChangePolicy r when r.change().setsLimits() ->
          DeferredReply.of(
              settings.change(
                  new Versioned.Limits(), ifMatch, () -> changePolicy(r.caller(), r.change())));
      case LeaderRequest.ChangePolicy r -> DeferredReply.of(changePolicy(r.caller(), r.change()));
      case LeaderRequest.ListQueries r -> DeferredReply.of(queries.list(r.after(), r.mostBytes()));
      case LeaderRequest.Cancel r -> DeferredReply.of(queries.cancel(r.caller(), r.query()));
      case LeaderRequest.Forget r ->
          done(() -> {
            queries.toForget(r.caller(), r.query()).ifPresent(catalogueGc::forget);
            archives.forget(r.caller(), r.query());
          });
      case LeaderRequest.TakeSnapshot r -> queries.snapshot(r.caller(), r.query());
      case LeaderRequest.FindSnapshot r ->
          DeferredReply.of(queries.snapshot(r.query(), r.sequence()));
      case LeaderRequest.CheckResult(long query, Optional<Long> snapshot) ->
          done(() ->
              snapshot.ifPresentOrElse(
                  sequence -> queries.snapshot(query, sequence), () -> queries.result(query)));
      case LeaderRequest.FindResult r -> DeferredReply.of(queries.result(r.query()));
    };
  }

  private long version(Versioned subject) {
    return subject instanceof Versioned.Dataset(String name)
        ? datasets.named(name).version()
        : settings.of(subject);
  }

  private void drain(LeaderRequest.Drain request) {
    if (membership.isInConflict(request.node())) {
      membership.waiveConflict(request.caller(), request.node(), request.draining());
    } else {
      membership.drain(request.caller(), request.node(), request.draining());
    }
  }

  private LeaderReply changePolicy(Caller caller, PolicyChange change) {
    caller.mustOwn(Caller.OPERATOR.analyst(), "the cluster's policy");
    ClusterPolicy policy = workingState.state().policy().with(change);
    workingState.put(new PolicyEntry(policy));
    workingState.logAfterCommit(
        change
            .revocation()
            .map(each -> "the operator revoked a token of " + each.analyst())
            .or(() -> change.newSerial().map(_ -> "the operator made a token"))
            .orElse("the operator changed the limits on queries"));
    return new LeaderReply.Policy(policy);
  }

  private static DeferredReply done(Runnable action) {
    action.run();
    return DeferredReply.of(new LeaderReply.Done());
  }

  private ClusterReport describe() {
    ClusterView view = workingState.state().view();
    Map<NodeId, Integer> held = new HashMap<>();
    for (ReplicaSet replicaSet : view.placement()) {
      replicaSet.allHolders().forEach(holder -> held.merge(holder, 1, Integer::sum));
    }
    List<ClusterReport.NodeStatus> nodes = new ArrayList<>();
    for (Member member : workingState.state().members()) {
      NodeIdentity node = member.identity();
      ClusterReport.State settled =
          member.live() ? ClusterReport.State.UP : ClusterReport.State.DOWN;
      boolean mayHaveLastCopies = member.draining() && !view.isWell(node.id());
      nodes.add(
          new ClusterReport.NodeStatus(
              node.id(),
              node.host(),
              node.rack(),
              node.pid(),
              node.dataDirectory(),
              node.workers(),
              membership.isJoining(member) ? ClusterReport.State.JOINING : settled,
              member.coordinator(),
              node.id().equals(view.epoch().leader()),
              member.draining(),
              view.ownedBy(node.id()),
              Math.max(
                  held.getOrDefault(node.id(), 0),
                  mayHaveLastCopies ? replicaTracker.incomplete() : 0),
              membership.sicknessOf(member)));
    }
    return new ClusterReport(
        view.epoch().number(),
        view.placement().size(),
        replicaTracker.underReplicated(),
        rebalancer.unsettled(),
        view.epoch().redundant(),
        replication.report(),
        nodes,
        membership.coordination());
  }
}
