package org.accrete.control;

import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.accrete.control.api.Attendance;
import org.accrete.control.api.ClusterService;
import org.accrete.control.gateway.BlockUploader;
import org.accrete.control.gateway.Compactor;
import org.accrete.control.gateway.DistinctRowCounter;
import org.accrete.control.gateway.Gateway;
import org.accrete.control.gateway.LeaderClient;
import org.accrete.control.gateway.TimeSurvey;
import org.accrete.control.health.HealthMonitor;
import org.accrete.control.leader.Leader;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.HealthMessage;
import org.accrete.control.pass.PassRunner;
import org.accrete.control.planning.PlannerWarmUp;
import org.accrete.control.planning.PlanningPool;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.Hardware;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.tree.CoordinatorDirectory;
import org.accrete.control.tree.PeerMonitor;
import org.accrete.control.tree.RollCall;
import org.accrete.control.tree.TreeNode;
import org.accrete.control.tree.TreeRouter;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Disk;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.routing.Router;
import org.accrete.core.table.RunLimits;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.usage.UsageMeter;
import org.accrete.runtime.Engine;
import org.accrete.runtime.fused.FusedEngine;
import org.accrete.runtime.pass.PassContext;
import org.accrete.storage.Storage;

/**
 * One node: an engine, storage and the control agent, over seams. A real process and the simulator
 * run this same class. Every public method is safe for any thread.
 *
 * <p>All control work but planning is done by one agent, which never waits for a disk or a worker,
 * so a node that is merely busy still answers heartbeats.
 */
public final class Node implements Network.Receiver {
  private static final long EAGER_NANOS = 2_000_000;
  private static final long COORDINATOR_NANOS = 10_000_000;

  private final NodeIdentity self;
  private final HeartbeatSettings timings;
  private final TreeRouter treeRouter;
  private final ControlSender sender;
  private final Mailbox mailbox = new Mailbox();
  private final ControlBacklog backlog;
  private final CommittedState committedState;
  private final Storage storage;
  private final Router router;
  private final HeapBudget heap;
  private final TimeMeter time;
  private final TimeRecorder timeRecorder;
  private final TimeSurvey timeSurvey;
  private final Engine engine;
  private final FusedEngine fusedEngine;
  private final PassRunner passes;
  private final Compactor compactor;
  private final PeerMonitor peerMonitor;
  private final HealthMonitor health;
  private final TreeNode treeNode;
  private final RollCall rollCall;
  private final StateDispatcher dispatcher;
  private final LeaderClient leaderClient;
  private final ClusterService service;
  private final PlanningPool planningPool;
  private final LeaderLifecycle lifecycle;
  private final Consensus consensus;
  private final InstantSource wallClock;
  private final CoordinatorDirectory coordinators;
  private final FolderIdentity folder;
  private final Consumer<String> log;
  private volatile Optional<String> obstacle = Optional.empty();

  /**
   * Starts a node. Its consensus may start later, with {@link #stateMachine}.
   *
   * @param totals what the process has used since it started
   * @param log takes a line for each thing of note that this node commits as leader, or is kept out
   *     by
   */
  public Node(
      ControlSettings settings,
      Scheduler scheduler,
      InstantSource wallClock,
      Network network,
      Disk disk,
      Memory memory,
      Hardware hardware,
      Supplier<ResourceUsage> totals,
      FolderIdentity folder,
      Consensus consensus,
      Consumer<String> log) {
    this.consensus = consensus;
    this.wallClock = wallClock;
    this.log = log;
    this.folder = folder;
    self = settings.identity();
    coordinators = new CoordinatorDirectory(settings.seeds(), folder.lastSeen().coordinators());
    timings = settings.tuning().timings();
    treeRouter =
        new TreeRouter(self.id(), timings, scheduler, network, this::ancestors, this::handle);
    backlog = new ControlBacklog(mailbox, scheduler::nanos, treeRouter::receive);
    sender = new ControlSender(network, treeRouter, (to, _, frame) -> treeRouter.reply(to, frame));
    committedState = new CommittedState(scheduler::nanos);
    peerMonitor = new PeerMonitor(self, timings, scheduler, sender);
    health =
        new HealthMonitor(
            self.id(),
            timings,
            scheduler,
            network,
            sender,
            disk,
            hardware,
            () -> mailbox.execute(() -> {}));
    UsageMeter meter = new UsageMeter(totals);
    time = new TimeMeter(self.workers(), scheduler::nanos, hardware::processorUse, totals);
    timeRecorder =
        new TimeRecorder(self.id(), time, meter, scheduler, settings.tuning().limits().heapBytes());
    Network watched =
        (to, traffic, frame) -> {
          peerMonitor.contacted(to);
          health.sent(to, traffic, frame.length);
          timeRecorder.sent(to, traffic, frame.length);
          network.send(to, traffic, frame);
        };
    storage =
        new Storage(
            self.id(),
            settings.build(),
            scheduler,
            watched,
            disk,
            memory,
            settings.tuning().storage(),
            RunLimits.forVectorsOf(settings.tuning().limits().vectorRows()));
    router =
        new Router(
            self.id(), settings.tuning().routing(), watched, network::prepareLink, this::dispatch);
    heap = new HeapBudget(settings.tuning().limits().heapBytes());
    engine =
        new Engine(
            self.id(),
            self.workers(),
            settings.tuning().limits(),
            heap,
            scheduler,
            router,
            memory,
            storage,
            storage.checkpoints(),
            new DeferredDecisions(
                decision -> mailbox.execute(() -> ifLeading(leader -> leader.decide(decision)))),
            meter,
            time);

    storage.useRecipes(engine::recipeFor);
    fusedEngine =
        new FusedEngine(
            self.id(),
            self.incarnation(),
            settings.tuning().smallQueryRows(),
            settings.tuning().limits(),
            heap,
            scheduler,
            router,
            memory,
            storage);
    treeNode =
        new TreeNode(
            self,
            coordinators,
            folder,
            timings,
            scheduler,
            sender,
            peerMonitor,
            report -> ifLeading(leader -> leader.report(report)));
    leaderClient =
        new LeaderClient(
            self.incarnation(),
            () -> folder.lastSeen().position(),
            coordinators::contacts,
            scheduler,
            treeRouter,
            mailbox);
    compactor =
        new Compactor(
            self.id(),
            leaderClient,
            mailbox,
            new Compactor.Resources(
                scheduler,
                memory,
                heap,
                RunLimits.forVectorsOf(settings.tuning().limits().vectorRows()),
                storage));
    passes =
        new PassRunner(
            new PassContext(
                self.id(),
                self.workers(),
                settings.tuning().limits(),
                scheduler,
                watched,
                engine.memory(),
                heap,
                storage,
                meter,
                time),
            leaderClient::ask,
            mailbox);
    BlockUploader uploader = new BlockUploader(leaderClient, scheduler, memory, storage, meter);
    dispatcher =
        new StateDispatcher(
            self,
            treeNode,
            engine,
            fusedEngine,
            storage,
            router,
            new UsageReporter(meter, scheduler, timings),
            List.of(compactor::follow, passes::follow, uploader::follow));
    timeSurvey =
        new TimeSurvey(
            self.id(),
            self.incarnation(),
            timings.fanOut(),
            timeRecorder.history(),
            () -> treeNode.sharedState().state(),
            network,
            mailbox,
            scheduler::nanos);
    service =
        new Gateway(
            leaderClient,
            uploader,
            new DistinctRowCounter(leaderClient, scheduler, memory, heap, storage),
            timeSurvey,
            storage,
            dispatcher::manifest,
            dispatcher::policy,
            dispatcher::wasRunning);
    rollCall =
        new RollCall(
            coordinators, () -> treeNode.sharedState().state(), timings, scheduler, sender);
    planningPool = new PlanningPool(scheduler, mailbox);
    lifecycle = new LeaderLifecycle(context(settings, scheduler, wallClock), treeNode);
    mailbox.open(scheduler, "control", new Control());
  }

  public ClusterService service() {
    return service;
  }

  /** What this node's consensus is to apply its log to. */
  public Consensus.StateMachine stateMachine() {
    return committedState;
  }

  @Override
  public void receive(NodeId from, Network.Traffic traffic, byte[] frame) {
    health.received(from, traffic, frame.length);
    router.receive(from, traffic, frame);
  }

  /**
   * Whether several stages are running on more than a few nodes. Then one's packets take time from
   * another, whereas a stage that is alone pays for them with time that it would spend waiting.
   */
  public boolean isCrowded() {
    return dispatcher.isCrowded();
  }

  /** If so, its workers keep their own packets few, and a budget would only lengthen each hop. */
  public boolean runsOneStageOnFewNodes() {
    return dispatcher.runsOneStageOnFewNodes();
  }

  /** Why this node's folder keeps it out of the cluster, if it does. */
  public Optional<String> obstacle() {
    return obstacle;
  }

  /** Asks the other nodes whether they are there, which needs no leader. */
  public CompletableFuture<Attendance> takeRollCall() {
    CompletableFuture<Attendance> outcome = new CompletableFuture<>();
    mailbox.execute(() -> rollCall.take(outcome));
    return outcome;
  }

  /** Whether this node is sick, even if the cluster cannot spare it. */
  public boolean isSick() {
    return dispatcher.isSick();
  }

  public Router router() {
    return router;
  }

  public TimeMeter time() {
    return time;
  }

  public HeapBudget heap() {
    return heap;
  }

  /** Tells the listener of each peer whose process ceases to be a member. */
  public void onDeparture(Consumer<NodeId> listener) {
    dispatcher.onDeparture(listener);
  }

  /** Facts for the peer may have been lost. All other traffic mends its own gaps. */
  public void linkBroken(NodeId peer) {
    mailbox.execute(() -> peerMonitor.linkFailed(peer, ControlMessage.Symptom.LINK_BROKEN));
  }

  /** Nothing listens at the peer's address. */
  public void peerRefused(NodeId peer) {
    mailbox.execute(() -> {
      peerMonitor.linkFailed(peer, ControlMessage.Symptom.REFUSED);
      ifLeading(leader -> leader.membership().refused(peer));
    });
  }

  private void dispatch(NodeId from, Network.Traffic traffic, byte[] frame) {
    switch (traffic) {
      case LINK_CHECKS, FACT_LINK_CHECKS, URGENT_LINK_CHECKS -> health.check(from, frame);
      case CONTROL, LARGE_REPLIES -> backlog.receive(from, frame);
      case PARTS -> storage.receive(from, frame);
      case RANGES -> passes.receive(from, frame);
      case SMALL_QUERIES -> fusedEngine.receive(from, frame);
      default -> engine.receive(from, traffic, frame);
    }
  }

  private List<NodeId> ancestors() {
    return treeNode.ancestors();
  }

  private void handle(NodeId from, ControlMessage message) {
    switch (message) {
      case ControlMessage.Ping ping -> treeNode.ping(from, ping);
      case ControlMessage.Pong pong -> treeNode.pong(from, pong);
      case ControlMessage.Update update -> treeNode.update(update);
      case ControlMessage.UpdatePiece piece ->
          treeNode.assemble(from, piece).ifPresent(update -> handle(from, update));
      case ControlMessage.PieceRequest request -> treeNode.pieceRequested(from, request);
      case ControlMessage.Probe _ ->
          sender.send(
              from,
              new ControlMessage.ProbeReply(
                  self.incarnation(),
                  treeNode.sharedState().position(),
                  treeNode.sharedState().firstVersion(),
                  folder.lastSeen().coordinators(),
                  committedState.idleNanos(),
                  wallClock.millis(),
                  health.keepsPausing()));

      case ControlMessage.ProbeReply reply -> {
        if (treeNode.sharedState().state().view().isLive(from, reply.incarnation())) {
          peerMonitor.heard(from);
        }
        ifLeading(leader -> leader.probeAnswered(from, reply));
      }
      case ControlMessage.JoinRequest request -> {
        treeNode.joinRequested(from, request);
        ifLeading(leader -> leader.membership().joinRequested(request.identity()));
        lifecycle
            .reasonNotToLead()
            .map(ControlMessage.JoinRefused::new)
            .ifPresent(refusal -> sender.send(request.identity().id(), refusal));
      }
      case ControlMessage.Referral referral -> coordinators.refer(referral.coordinators());
      case ControlMessage.JoinRefused(String reason) -> {
        keptOut(reason);
        ifLeading(leader -> leader.membership().joinRefused(from));
      }
      case ControlMessage.Suspicion doubt ->
          ifLeading(leader -> leader.membership().suspicion(from, doubt));
      case ControlMessage.Health(HealthMessage.TestRequest request) ->
          health.requested(from, request);
      case ControlMessage.Health(HealthMessage news) ->
          ifLeading(leader -> leader.membership().health(from, news));
      case ControlMessage.WhoIsThere _ ->
          sender.send(
              from,
              new ControlMessage.Here(
                  coordinators.isCoordinator(self.id()) && consensus.caughtUp(),
                  lifecycle.leader().isPresent()));
      case ControlMessage.Here here -> rollCall.answered(from, here);
      case ControlMessage.TimeQuestion question -> timeSurvey.asked(from, question);
      case ControlMessage.TimeAnswer answer -> timeSurvey.answered(answer);
      case ControlMessage.Call call -> ifLeading(leader -> leader.ask(from, call));
      case ControlMessage.CallReply callReply -> leaderClient.onReply(from, callReply);
      case ControlMessage.Forwarded _ -> {} // The tree router has unwrapped it.
    }
  }

  private void ifLeading(Consumer<Leader> action) {
    lifecycle.leader().ifPresent(action);
  }

  private void keptOut(String reason) {
    if (!obstacle.equals(Optional.of(reason))) {
      obstacle = Optional.of(reason);
      log.accept(reason);
    }
  }

  private LeaderContext context(
      ControlSettings settings, Scheduler scheduler, InstantSource wallClock) {
    return new LeaderContext(
        self,
        settings.build(),
        settings.partitions(),
        timings,
        settings.tuning().planner(),
        settings.tuning().limits().taskValues(),
        scheduler,
        wallClock,
        sender,
        consensus,
        committedState,
        folder,
        mailbox,
        planningPool,
        engine::progress,
        engine,
        fusedEngine,
        new AnswerFileReader(storage, scheduler)::read,
        log);
  }

  private final class Control implements Agent {
    private long epoch;
    private boolean warm;

    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public int step() {
      int done = backlog.run();
      dispatcher.step();
      compactor.step();
      passes.step();
      if (backlog.isBehind()) {
        ifLeading(leader -> leader.membership().fellBehind());
      } else {
        lifecycle.step();
      }
      lifecycle.reasonNotToLead().ifPresent(Node.this::keptOut);
      treeNode.step();
      if (!backlog.isBehind()) {
        peerMonitor.step();
      }
      rollCall.step();
      timeRecorder.step();
      timeSurvey.step();
      health.step(treeNode.sharedState().state().view());
      if (dispatcher.epoch().number() != epoch) {
        obstacle = Optional.empty();
        epoch = dispatcher.epoch().number();
        leaderClient.follow(
            dispatcher.epoch().leader(), treeNode.sharedState().state().view().live().size());
      }
      followRole();
      leaderClient.step();
      heap.setCatalogueBytes(catalogueBytes());
      return done;
    }

    /** A leader also has its working state, and the compiled form of every query. */
    private long catalogueBytes() {
      return treeNode.sharedState().state().heapBytes()
          + committedState.heapBytes() * (lifecycle.leader().isPresent() ? 3 : 1);
    }

    @Override
    public long maxSleepNanos() {
      long idle = timings.heartbeatNanos() / 2;
      if (dispatcher.owesReport() || treeNode.owesReports()) {
        return Math.min(idle, EAGER_NANOS);
      }
      return coordinators.isCoordinator(self.id()) ? Math.min(idle, COORDINATOR_NANOS) : idle;
    }

    private void followRole() {
      if (epoch == 0) {
        return;
      }
      if (!coordinators.isCoordinator(self.id())) {
        consensus.standBy();
      } else if (!warm) {
        warm = true;
        if (lifecycle.leader().isEmpty()) {
          PlannerWarmUp.runOn(planningPool);
        }
      }
    }
  }
}
