package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.accrete.base.rows.Heading;
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.membership.Succession;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.Timings;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.reign.ManualClock;
import org.accrete.control.state.Block;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.Seats;
import org.accrete.control.state.Stage;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Progress;
import org.accrete.language.plan.Seal;
import org.accrete.language.planner.Thresholds;

/**
 * A real {@link Leader}, with the test playing the log, the engine and four nodes on four hosts.
 * Nothing happens unless the test lets time pass.
 */
final class LeaderFixture implements Consensus {
  static final Caller ADA = new Caller("ada", false);
  static final Caller BOB = new Caller("bob", false);
  static final Heading EDGE = Heading.ofNumbers("edge", "from", "to");
  static final List<Identity> NODES = Members.of(4, 1, 1).stream().map(Member::identity).toList();

  /** Whether the log commits anything. */
  boolean quorum = true;

  /** The tables that the nodes report that they lack, and that no node has. */
  final Set<Long> lacking = new TreeSet<>();

  /** The partitions whose new followers never get their checkpoints. */
  final Set<Integer> uncheckpointed = new TreeSet<>();

  /** What the engine says of every stage. */
  Optional<Progress> progress = Optional.empty();

  final Set<Long> unavailable = new TreeSet<>();

  /** By how much the leader's wall clock is wrong. */
  long wallErrorMillis;

  private final ManualClock clock = new ManualClock();
  final CommittedState committedState = new CommittedState(clock);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private final Map<Long, Reply> replies = new HashMap<>();
  private final Map<NodeId, Identity> up = new TreeMap<>();
  private final LeaderContext context;
  private Leader leader;
  private long serial;

  LeaderFixture() {
    context =
        new LeaderContext(
            NODES.getFirst(),
            NODES.stream().limit(3).map(Identity::id).toList(),
            4,
            Timings.DEFAULT,
            Thresholds.DEFAULT,
            clock,
            () -> Instant.ofEpochMilli(clock.millis() + wallErrorMillis),
            new Post(
                (to, _, frame) -> tasks.add(() -> deliver(to, Codec.decode(Message.class, frame)))),
            this,
            committedState,
            tasks::add,
            tasks::add,
            _ -> progress,
            _ -> {});
    leader = nextLeader();
    NODES.forEach(this::start);
  }

  /** The committed state. */
  Catalogue state() {
    Catalogue state = new Catalogue();
    state.apply(committedState.whole().edits());
    return state;
  }

  /** How many nodes own a partition. */
  long owners() {
    return state().roster().placement().stream().map(Seats::owner).distinct().count();
  }

  void replaceLeader() {
    leader = nextLeader();
    pass(50);
  }

  void start(Identity node) {
    up.put(node.id(), node);
    leader.membership().hello(node);
    pass(100);
  }

  void kill(int node) {
    up.remove(Members.id(node));
    leader.membership().refused(Members.id(node));
    pass(50);
  }

  void decide(Consumer<Decisions> decision) {
    leader.decide(decision);
    pass(50);
  }

  void pass(long millis) {
    long stride = Math.max(5, millis / 200);
    for (long passed = 0; passed < millis; passed += stride) {
      clock.advance(stride);
      while (quorum && !rounds.isEmpty()) {
        rounds.remove().run();
      }
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      report();
      leader.step();
    }
  }

  /** Sends a request, and returns where its reply will be. */
  Supplier<Optional<Reply>> send(Request request) {
    long id = ++serial;
    leader.ask(Members.id(0), new Message.Ask(id, request));
    pass(50);
    return () -> Optional.ofNullable(replies.get(id));
  }

  <R extends Reply> R ask(Request request, Class<R> type) {
    return assertInstanceOf(type, send(request).get().orElseThrow());
  }

  Reply.Refused refusal(Request request) {
    return ask(request, Reply.Refused.class);
  }

  long beginLoad(String dataset, boolean append) {
    LoadRequest load = new LoadRequest("load" + ++serial, dataset, List.of(EDGE), append);
    return ask(new Request.BeginLoad(ADA, load), Reply.Begun.class).load();
  }

  /** Stores a block, unless the leader has it already. */
  void putBlock(long load, int block, long rows) {
    putBlock(load, block, Provenance.UNKNOWN, rows);
  }

  void putBlock(long load, int block, Provenance provenance, long rows) {
    Request place =
        new Request.PlaceBlock(ADA, load, "edge", block, provenance, EDGE.types(), rows);
    if (ask(place, Reply.class) instanceof Reply.Slot slot) {
      Part part = new Part(slot.table(), slot.partition(), block, rows, 100, 0);
      List<NodeId> holders = state().roster().placement().get(slot.partition()).holders();
      ask(
          new Request.RecordBlock(
              load, new Block(part, Statistics.counted(rows)), holders, slot.holdersMark()),
          Reply.Done.class);
    }
  }

  /** Loads a data set, and returns its table. */
  long load(String dataset, long rows) {
    long load = beginLoad(dataset, false);
    putBlock(load, 0, rows);
    ask(new Request.CommitLoad(ADA, load, 1), Reply.Datasets.class);
    return load;
  }

  QueryStatus status(long query) {
    return ask(new Request.Await(query, 0), Reply.Queries.class).statuses().getFirst();
  }

  /** What an engine would have written for these stores: one part each, where it belongs. */
  Map<Integer, Decisions.Written> written(
      Stage stage, long firstTable, long rows, Predicate<Seal> wanted) {
    List<NodeId> holders = state().roster().placement().getFirst().holders();
    Map<Integer, Decisions.Written> stores = new TreeMap<>();
    for (int store = 0; store < stage.plan().stores().size(); store++) {
      if (stage.plan().stores().get(store).seal().filter(wanted).isPresent()) {
        Part part = new Part(firstTable + store, 0, 0, rows, 100, 0);
        stores.put(
            store,
            new Decisions.Written(
                List.of(new Decisions.Durable(part, holders)), Statistics.counted(rows)));
      }
    }
    return stores;
  }

  @Override
  public OptionalLong leadingTerm() {
    return OptionalLong.of(1);
  }

  @Override
  public CompletableFuture<Void> propose(byte[] entry) {
    return CompletableFuture.runAsync(() -> committedState.apply(entry), rounds::add);
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return CompletableFuture.runAsync(() -> {}, rounds::add);
  }

  private Leader nextLeader() {
    return new Leader(context, ++serial, Succession.UNKNOWN, _ -> {});
  }

  private void deliver(NodeId to, Message message) {
    Identity node = up.get(to);
    if (message instanceof Message.Tell(long id, Reply reply)) {
      replies.put(id, reply);
    } else if ((message instanceof Message.Probe || message instanceof Message.Roll)
        && node != null) {
      leader.membership().echo(to, node.incarnation());
    }
  }

  private void report() {
    long audit = state().epoch().audit();
    Set<Integer> partial =
        lacking.isEmpty() && unavailable.isEmpty() ? Set.of() : Set.of(0, 1, 2, 3);
    Set<Long> all = new TreeSet<>(lacking);
    all.addAll(unavailable);
    for (NodeId node : up.keySet()) {
      leader.report(
          new FileReport(
              node,
              audit,
              ++serial,
              partial,
              all,
              Set.copyOf(unavailable),
              Set.copyOf(uncheckpointed),
              Optional.empty()));
    }
  }
}
