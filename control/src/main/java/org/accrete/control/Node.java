package org.accrete.control;

import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.base.memory.Memory;
import org.accrete.base.routing.Router;
import org.accrete.base.wire.Codec;
import org.accrete.base.wire.MalformedMessage;
import org.accrete.base.world.Agent;
import org.accrete.base.world.Disk;
import org.accrete.base.world.Mailbox;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.control.api.Service;
import org.accrete.control.gateway.Calls;
import org.accrete.control.gateway.Gateway;
import org.accrete.control.gateway.Uploads;
import org.accrete.control.leader.Leader;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.Timings;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.Identity;
import org.accrete.control.tree.Courier;
import org.accrete.control.tree.Relay;
import org.accrete.control.tree.Watch;
import org.accrete.engine.Engine;
import org.accrete.storage.Storage;

/**
 * One node: an engine, storage and the control agent, over seams. A real process and the simulator
 * run this same class. Every public method is safe for any thread.
 *
 * <p>All control work but planning is done by one agent, which never waits for a disk or a worker,
 * so a node that is merely busy still answers heartbeats.
 */
public final class Node implements Network.Receiver {
  private static final int TASKS_PER_STEP = 512;
  private static final long EAGER_NANOS = 2_000_000;
  private static final long COORDINATOR_NANOS = 10_000_000;

  private final Identity self;
  private final Timings timings;
  private final Courier courier;
  private final Post post;
  private final Mailbox mailbox = new Mailbox();
  private final CommittedState committedState;
  private final Storage storage;
  private final Router router;
  private final Engine engine;
  private final Watch watch;
  private final Relay relay;
  private final Dispatcher dispatcher;
  private final Calls calls;
  private final Service service;
  private final Optional<Planning> planning;
  private final Optional<Candidacy> candidacy;

  /**
   * Starts a node. A coordinator's consensus may start later, with {@link #stateMachine}.
   *
   * @param log takes a line for each thing of note that this node commits as leader
   */
  public Node(
      NodeSettings settings,
      Scheduler scheduler,
      InstantSource wallClock,
      Network network,
      Disk disk,
      Memory memory,
      Optional<Consensus> consensus,
      Consumer<String> log) {
    self = settings.identity(consensus.isPresent());
    timings = settings.tuning().timings();
    courier = new Courier(self.id(), timings, scheduler, network, this::wayUp, this::handle);
    post = new Post(network, courier, (to, _, frame) -> courier.reply(to, frame));
    committedState = new CommittedState(scheduler);
    watch = new Watch(self, timings, scheduler, post);
    Network watched =
        (to, traffic, frame) -> {
          watch.contacted(to);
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
            settings.tuning().storage());
    router = new Router(self.id(), settings.tuning().routing(), watched, this::dispatch);
    engine =
        new Engine(
            self.id(),
            self.workers(),
            settings.tuning().sizing(),
            scheduler,
            router,
            memory,
            storage,
            storage.checkpoints(),
            new DeferredDecisions(
                decision -> mailbox.execute(() -> ifLeading(leader -> leader.decide(decision)))));
    relay =
        new Relay(
            self,
            settings.coordinators(),
            timings,
            scheduler,
            post,
            watch,
            report -> ifLeading(leader -> leader.report(report)));
    dispatcher = new Dispatcher(self, relay, engine, storage, router);
    calls = new Calls(self.incarnation(), settings.coordinators(), scheduler, courier, mailbox);
    service =
        new Gateway(
            calls,
            new Uploads(calls, scheduler, memory, storage),
            storage,
            dispatcher::manifest,
            dispatcher::wasRunning);
    planning = consensus.map(_ -> new Planning(scheduler));
    candidacy =
        consensus.map(
            quorum -> new Candidacy(context(settings, scheduler, wallClock, quorum, log), relay));
    mailbox.open(scheduler, "control", new Control());
  }

  public Service service() {
    return service;
  }

  /** What this coordinator's consensus is to apply its log to. */
  public Consensus.StateMachine stateMachine() {
    return committedState;
  }

  @Override
  public void receive(NodeId from, Network.Traffic traffic, byte[] frame) {
    router.receive(from, traffic, frame);
  }

  /**
   * Whether several stages are running on more than a few nodes. Then one's packets take time from
   * another, whereas a stage that is alone pays for them with time that it would spend waiting.
   */
  public boolean isCrowded() {
    return dispatcher.isCrowded();
  }

  public Router router() {
    return router;
  }

  /** Tells the listener of each peer whose process ceases to be a member. */
  public void onDeparture(Consumer<NodeId> listener) {
    dispatcher.onDeparture(listener);
  }

  /** Frames to or from the peer may have been lost. */
  public void linkBroken(NodeId peer) {
    mailbox.execute(() -> watch.trouble(peer, Message.Symptom.LINK_BROKEN));
  }

  /** Nothing listens at the peer's address. */
  public void peerRefused(NodeId peer) {
    mailbox.execute(() -> {
      watch.trouble(peer, Message.Symptom.REFUSED);
      ifLeading(leader -> leader.membership().refused(peer));
    });
  }

  private void dispatch(NodeId from, Network.Traffic traffic, byte[] frame) {
    switch (traffic) {
      case CONTROL -> mailbox.execute(() -> open(from, frame));
      case PARTS -> storage.receive(from, frame);
      default -> engine.receive(from, traffic, frame);
    }
  }

  private List<NodeId> wayUp() {
    return relay.wayUp();
  }

  private void open(NodeId from, byte[] frame) {
    try {
      courier.receive(from, Codec.decode(Message.class, frame));
    } catch (MalformedMessage _) {
      // As good as lost, which every control message may be.
    }
  }

  private void handle(NodeId from, Message message) {
    switch (message) {
      case Message.Ping ping -> relay.ping(from, ping);
      case Message.Pong pong -> relay.pong(from, pong);
      case Message.Update update -> relay.update(update);
      case Message.Probe _ -> post.send(from, new Message.Echo(self.incarnation()));
      case Message.Roll roll -> {
        post.send(from, new Message.Echo(self.incarnation()));
        candidacy.ifPresent(coordinator -> coordinator.vigil().called(from, roll));
      }
      case Message.Echo(long incarnation) -> {
        if (relay.replica().state().roster().isLive(from, incarnation)) {
          watch.heard(from);
        }
        ifLeading(leader -> leader.membership().echo(from, incarnation));
      }
      case Message.Hello(Identity node) -> ifLeading(leader -> leader.membership().hello(node));
      case Message.Suspicion doubt ->
          ifLeading(leader -> leader.membership().suspicion(from, doubt));
      case Message.Ask ask -> ifLeading(leader -> leader.ask(from, ask));
      case Message.Tell tell -> calls.tell(from, tell);
      case Message.Passed _ -> {} // The courier has unwrapped it.
    }
  }

  private void ifLeading(Consumer<Leader> duty) {
    candidacy.flatMap(Candidacy::leader).ifPresent(duty);
  }

  private LeaderContext context(
      NodeSettings settings,
      Scheduler scheduler,
      InstantSource wallClock,
      Consensus consensus,
      Consumer<String> log) {
    return new LeaderContext(
        self,
        settings.coordinators(),
        settings.partitions(),
        timings,
        settings.tuning().planner(),
        scheduler,
        wallClock,
        post,
        consensus,
        committedState,
        mailbox,
        planning.orElseThrow(),
        engine::progress,
        log);
  }

  private final class Control implements Agent {
    private long epoch;

    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public int step() {
      int done = mailbox.run(TASKS_PER_STEP);
      dispatcher.step();
      candidacy.ifPresent(Candidacy::step);
      relay.step();
      watch.step();
      if (dispatcher.epoch().number() != epoch) {
        if (epoch == 0 && !dispatcher.epoch().leader().equals(self.id())) {
          planning.ifPresent(Planning::warmUp);
        }
        epoch = dispatcher.epoch().number();
        calls.follow(dispatcher.epoch().leader(), relay.replica().state().roster().live().size());
      }
      calls.step();
      return done;
    }

    @Override
    public long patienceNanos() {
      long idle = timings.heartbeatNanos() / 2;
      if (dispatcher.owesReport() || relay.owesReports()) {
        return Math.min(idle, EAGER_NANOS);
      }
      return candidacy.isPresent() ? Math.min(idle, COORDINATOR_NANOS) : idle;
    }
  }
}
