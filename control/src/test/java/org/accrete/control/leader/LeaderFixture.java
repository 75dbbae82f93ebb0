package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryReport;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;
import org.accrete.control.planning.PlanningPool;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.FusedQueries;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageProgress;
import org.accrete.storage.manifest.StandInReport;
import org.junit.jupiter.api.Assertions;

/**
 * A real {@link Leader}, with the test playing the log, the engine and four nodes on four hosts.
 * Nothing happens unless the test lets time pass.
 */
final class LeaderFixture implements Consensus {
  static final Caller ADA = new Caller("ada", false);
  static final Caller BOB = new Caller("bob", false);
  static final RelationSchema EDGE = RelationSchema.ofNumbers("edge", "from", "to");
  static final List<NodeIdentity> NODES =
      Members.of(4, 1, 1).stream().map(Member::identity).toList();

  /** A new cluster first listens for nodes that know better. */
  private static final long LISTENING_MILLIS = 500;

  /** What the next leader has for small queries. */
  FusedQueries fusedQueries = new KeptAnswerFiles(this);

  final Map<Part, byte[]> answerFiles = new HashMap<>();

  /** Whether the plans that are asked for now are never made. */
  boolean holdsPlans;

  boolean refusesAnswerFiles;

  /** What these nodes tell the leader again just before each of its steps. */
  final Map<NodeId, ControlMessage.Suspicion> repeatedSuspicions = new TreeMap<>();

  /** Whether the log commits anything. */
  boolean quorum = true;

  /** Whether the nodes finish, at once, the passes and stages that cluster rows. */
  boolean clusters = true;

  long taskValues = Long.MAX_VALUE;

  /** The tables that the nodes report that they lack, and that no node has. */
  final Set<Long> lacking = new TreeSet<>();

  /** The partitions that have parts of those tables. */
  Set<Integer> partial = Set.of(0, 1, 2, 3);

  /** The partitions whose new backups never get their checkpoints. */
  final Set<Integer> uncheckpointed = new TreeSet<>();

  /** Those backups do have the checkpoints of the stages before this one. */
  long oldestUncheckpointed;

  /** What the engine says of every stage. */
  Optional<StageProgress> progress = Optional.empty();

  final Set<Long> unavailable = new TreeSet<>();

  /** Whether the nodes report that they lack parts of the partitions that they keep cold. */
  boolean coldReplicasLag;

  /** Whether they are fetching what they lack, or have put that off. */
  boolean coldReplicasFetch;

  List<Part> unknownRecords = List.of();

  /** What every node says of its disk. */
  DiskUsage disk = DiskUsage.UNLIMITED;

  /** The nodes that say otherwise. */
  final Map<NodeId, DiskUsage> unusualDisks = new HashMap<>();

  /** The relation that loads bring. */
  RelationSchema loaded = EDGE;

  /** Of each part that is loaded or written. */
  long partBytes = 100;

  /** The statistics of a table that a stage writes, by its rows. */
  LongFunction<Statistics> statistics = Statistics::counted;

  /** By how much the leader's wall clock is wrong. */
  long wallErrorMillis;

  /** The same for other nodes. */
  final Map<NodeId, Long> peerWallErrorMillis = new HashMap<>();

  /** What the next leader runs. */
  String build = "first";

  /** The positions of the nodes' folders, where they are not empty. */
  final Map<NodeId, HistoryPosition> folders = new HashMap<>();

  /** The coordinators that the nodes' folders name. */
  List<NodeId> remembered = List.of();

  /** Of all that have been proposed. */
  int longestEntryBytes;

  /** The next leader's option. */
  int partitions = 4;

  List<NodeId> coordinators = Members.ids(0, 1, 2);

  /** Whether their number may change. */
  boolean resizable;

  /** What the leader's own record of its position answers when it is synced. */
  CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);

  private final FolderIdentity folder =
      new FolderIdentity() {
        @Override
        public LastSeen lastSeen() {
          return LastSeen.NOTHING;
        }

        @Override
        public void record(LastSeen latest) {}

        @Override
        public CompletableFuture<Void> sync() {
          return synced;
        }
      };

  /** Is told of each exception that the leader survives. */
  Consumer<String> onDefect = Assertions::fail;

  final ManualClock clock = new ManualClock();
  final CommittedState committedState = new CommittedState(clock::nanos);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private final Map<Long, LeaderReply> replies = new HashMap<>();
  private final Map<NodeId, NodeIdentity> up = new TreeMap<>();

  private NodeIdentity self = NODES.getFirst();
  private Leader leader;
  private long serial;
  private long peersIdleNanos;
  private Catalogue copy = new Catalogue();
  private long copiedVersion;

  LeaderFixture() {
    this(List.of());
  }

  /** These nodes ask to join too, but answer no probe until they are started. */
  LeaderFixture(List<NodeIdentity> slow) {
    this(slow, _ -> {});
  }

  /** The same, with settings that hold from the first election. */
  LeaderFixture(List<NodeIdentity> slow, Consumer<LeaderFixture> settings) {
    settings.accept(this);
    leader = nextLeader();
    slow.forEach(leader.membership()::joinRequested);
    NODES.forEach(this::start);
    pass(LISTENING_MILLIS);
  }

  private LeaderContext context() {
    return new LeaderContext(
        self,
        build,
        partitions,
        HeartbeatSettings.DEFAULT,
        PlannerThresholds.DEFAULT,
        taskValues,
        clock,
        () -> Instant.ofEpochMilli(clock.millis() + wallErrorMillis),
        new ControlSender((to, _, frame) ->
            tasks.add(() -> deliver(to, Codec.decode(ControlMessage.class, frame)))),
        this,
        committedState,
        folder,
        tasks::add,
        new PlanningPool(
            clock,
            plan -> {
              if (!holdsPlans) {
                tasks.add(plan);
              }
            }),
        _ -> progress,
        PlannedMoves.NONE,
        fusedQueries,
        part ->
            CompletableFuture.completedFuture(answerFiles.get(part))
                .thenApply(Objects::requireNonNull),
        news -> {
          if (news.startsWith("internal error")) {
            onDefect.accept(news);
          }
        });
  }

  /** The committed state. */
  Catalogue state() {
    LogEntry whole = committedState.asLogEntry();
    if (whole.version() != copiedVersion) {
      copiedVersion = whole.version();
      copy = new Catalogue();
      copy.apply(whole.edits());
    }
    return copy;
  }

  boolean isDeposed() {
    return leader.isDeposed();
  }

  /** How many nodes own a partition. */
  long owners() {
    return state().view().placement().stream().map(ReplicaSet::owner).distinct().count();
  }

  void replaceLeader() {
    // As in the real log, the successor has applied whatever its predecessor committed.
    while (quorum && !rounds.isEmpty()) {
      rounds.remove().run();
    }
    leader = nextLeader();
    pass(50);
  }

  /** Every process ends, and these nodes start again. The first of them leads. */
  void restartOnly(List<NodeIdentity> nodes) {
    restartOnly(nodes, 0);
  }

  /** The same, but that leader is paused for so long as soon as it is elected. */
  void restartOnly(List<NodeIdentity> nodes, long pauseMillis) {
    up.clear();
    nodes.stream().map(this::restarted).forEach(node -> up.put(node.id(), node));
    self = up.values().iterator().next();
    leader = nextLeader();
    up.values().forEach(leader.membership()::joinRequested);
    clock.advance(pauseMillis);
    pass(20_000);
  }

  private NodeIdentity restarted(NodeIdentity node) {
    return new NodeIdentity(
        node.id(),
        node.host(),
        node.workers(),
        node.memoryBytes(),
        node.incarnation() + ++serial,
        node.pid(),
        node.dataDirectory(),
        node.rack(),
        node.copies(),
        node.folder());
  }

  /** Every process ends, and others start after so long. They replay the log. */
  void restartAllAfter(long millis) throws IOException {
    restartAfter(millis, Set.copyOf(up.keySet()));
  }

  /** The same for the leader's process alone, which is elected again. */
  void restartLeaderAfter(long millis) throws IOException {
    peersIdleNanos = committedState.idleNanos() + millis * 1_000_000;
    restartAfter(millis, Set.of(self.id()));
  }

  private void restartAfter(long millis, Set<NodeId> nodes) throws IOException {
    clock.advance(millis);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    committedState.snapshot(log);
    committedState.restore(new ByteArrayInputStream(log.toByteArray()));
    up.replaceAll((id, old) -> nodes.contains(id) ? restarted(old) : old);
    self = Objects.requireNonNull(up.get(self.id()));
    leader = nextLeader();
    up.values().forEach(leader.membership()::joinRequested);
    pass(1_000);
  }

  void start(NodeIdentity node) {
    up.put(node.id(), node);
    leader.membership().joinRequested(node);
    pass(100);
  }

  /** The node leads too, and has refused this leader. */
  void refusedBy(int node) {
    leader.membership().joinRefused(Members.id(node));
    pass(50);
  }

  void kill(int node) {
    up.remove(Members.id(node));
    leader.membership().refused(Members.id(node));
    pass(50);
  }

  void decide(Consumer<StageDecisions> decision) {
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
      repeatedSuspicions.forEach(leader.membership()::suspicion);
      leader.step();
      sealClusterings();
      makePasses();
    }
  }

  /** Sends a request, and returns where its reply will be. */
  Supplier<Optional<LeaderReply>> send(LeaderRequest request) {
    var reply = deliver(request, Optional.empty());
    pass(50);
    return reply;
  }

  /** Hands the leader a request, and lets no time pass. */
  Supplier<Optional<LeaderReply>> deliver(LeaderRequest request, Optional<Origin> origin) {
    long id = ++serial;
    leader.ask(Members.id(0), new ControlMessage.Call(id, HistoryPosition.NONE, request, origin));
    return () -> Optional.ofNullable(replies.get(id));
  }

  <R extends LeaderReply> R ask(LeaderRequest request, Class<R> type) {
    return assertInstanceOf(type, send(request).get().orElseThrow());
  }

  LeaderReply.Refused refusal(LeaderRequest request) {
    return ask(request, LeaderReply.Refused.class);
  }

  long beginLoad(String dataset, boolean append) {
    // By the second column, so that a query which follows the edges needs an index.
    return beginLoad(dataset, append, List.of("to"), false);
  }

  long beginStagedLoad(String dataset) {
    return beginLoad(dataset, false, List.of(), true);
  }

  private long beginLoad(
      String dataset, boolean append, List<String> clusterBy, boolean repeatable) {
    LoadRequest load =
        new LoadRequest(
            "load" + ++serial,
            dataset,
            List.of(loaded),
            append,
            clusterBy,
            repeatable,
            Optional.empty(),
            Map.of());
    return ask(new LeaderRequest.BeginLoad(ADA, load), LeaderReply.Begun.class).load();
  }

  /** Stores a block, unless the leader has it already. */
  void putBlock(long load, int block, long rows) {
    putBlock(load, block, Statistics.counted(rows));
  }

  void putBlock(long load, int block, Statistics statistics) {
    long rows = statistics.rows();
    LeaderRequest place =
        new LeaderRequest.PlaceBlock(ADA, load, loaded.relation(), block, loaded.types(), rows);
    if (ask(place, LeaderReply.class) instanceof LeaderReply.BlockPlacement placement) {
      Part part = new Part(placement.table(), placement.partition(), block, rows, partBytes, 0);
      List<NodeId> holders =
          state()
              .view()
              .placement()
              .get(placement.partition() % state().view().placement().size())
              .holders();
      boolean isStaged = state().get(LoadEntry.class, load).isStaged();
      record(
          load,
          new LoadedBlock(part, statistics, isStaged ? holders.subList(0, 1) : holders),
          placement);
    }
  }

  LeaderReply.BlockVerdict record(
      long load, LoadedBlock block, LeaderReply.BlockPlacement placement) {
    var stored = new StoredBlock(block, placement.holdersVersion());
    return ask(
            new LeaderRequest.RecordBlocks(ADA, load, List.of(stored)),
            LeaderReply.BlockVerdicts.class)
        .verdicts()
        .getFirst();
  }

  /** Tells the leader what a node is doing for passes, and returns its tasks. */
  LeaderReply.PassTasks reportPasses(NodeId node, PassStatus status) {
    long id = ++serial;
    leader.ask(
        node,
        new ControlMessage.Call(id, HistoryPosition.NONE, new LeaderRequest.ReportPasses(status)));
    pass(50);
    return assertInstanceOf(LeaderReply.PassTasks.class, replies.get(id));
  }

  private void makePasses() {
    state().all(PassEntry.class).stream()
        .filter(pass -> clusters && pass.isRunning())
        .forEach(this::make);
  }

  /** The pass makes one part, with the statistics of its inputs. */
  void make(PassEntry pass) {
    Statistics rows =
        pass.inputs().stream()
            .map(input -> state().table(input).statistics())
            .reduce(Statistics::plus)
            .orElseThrow();
    List<PassStatus.Made> made = new ArrayList<>();
    made.add(
        new PassStatus.Made(
            new PassTask(pass.table(), 0, 0),
            List.of(new Part(pass.table(), 0, 0, rows.rows(), partBytes, 0)),
            rows));
    while (made.size() < pass.shape().partitions()) {
      made.add(
          new PassStatus.Made(
              new PassTask(pass.table(), made.size(), 0), List.of(), Statistics.EMPTY));
    }
    var _ =
        deliver(
            new LeaderRequest.ReportPasses(new PassStatus(List.of(), made, List.of(), List.of())),
            Optional.empty());
  }

  /** Loads a data set, and returns its table. */
  long load(String dataset, long rows) {
    long load = beginLoad(dataset, false);
    putBlock(load, 0, rows);
    ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    return segmentsOf(dataset).getFirst();
  }

  List<Long> segmentsOf(String dataset) {
    return state().find(DatasetEntry.class, dataset).orElseThrow().tables();
  }

  /** Each input becomes a table with the same statistics. */
  private void sealClusterings() {
    for (RunningStage stage : state().all(RunningStage.class)) {
      if (clusters && stage.query() < 0) {
        Map<Integer, StageDecisions.WrittenTable> tables = new TreeMap<>();
        for (int store = 0; store < stage.plan().stores().size(); store++) {
          Source.Scan scan = (Source.Scan) stage.plan().pipelines().get(store).source();
          Statistics rows =
              stage.plan().inputs().stream()
                  .filter(input -> input.id() == scan.table())
                  .flatMap(input -> input.segments().stream())
                  .map(segment -> state().table(segment).statistics())
                  .reduce(Statistics::plus)
                  .orElseThrow();
          var written =
              Objects.requireNonNull(written(stage, stage.id(), rows.rows(), _ -> true).get(store));
          tables.put(store, new StageDecisions.WrittenTable(written.parts(), rows));
        }
        long epoch = state().epoch().number();
        leader.decide(engine -> engine.sealed(stage.id(), epoch, tables, Set.of()));
      }
    }
  }

  QueryReport status(long query) {
    return ask(new LeaderRequest.Await(query, 0), LeaderReply.Queries.class).statuses().getFirst();
  }

  /** What an engine would have written for these stores: one part each, where it belongs. */
  Map<Integer, StageDecisions.WrittenTable> written(
      RunningStage stage, long firstTable, long rows, Predicate<Seal> wanted) {
    List<NodeId> holders = state().view().placement().getFirst().holders();
    Map<Integer, StageDecisions.WrittenTable> stores = new TreeMap<>();
    for (int store = 0; store < stage.plan().stores().size(); store++) {
      if (stage.plan().stores().get(store).seal().filter(wanted).isPresent()) {
        Part part = new Part(firstTable + store, 0, 0, rows, partBytes, 0);
        stores.put(
            store,
            new StageDecisions.WrittenTable(
                List.of(new DurablePart(part, holders)), statistics.apply(rows)));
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
    longestEntryBytes = Math.max(longestEntryBytes, entry.length);
    return CompletableFuture.runAsync(() -> committedState.apply(entry), rounds::add);
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return CompletableFuture.runAsync(() -> {}, rounds::add);
  }

  @Override
  public Voters voters() {
    return new Voters(
        coordinators, coordinators.stream().filter(up::containsKey).collect(Collectors.toSet()));
  }

  @Override
  public boolean replace(NodeId lost, NodeId successor) {
    coordinators = coordinators.stream().map(node -> node.equals(lost) ? successor : node).toList();
    return true;
  }

  @Override
  public boolean isResizable() {
    return resizable;
  }

  @Override
  public boolean remove(NodeId leaving) {
    coordinators = coordinators.stream().filter(node -> !node.equals(leaving)).toList();
    return true;
  }

  @Override
  public boolean add(NodeId successor) {
    coordinators = Stream.concat(coordinators.stream(), Stream.of(successor)).toList();
    return true;
  }

  @Override
  public void standBy() {}

  private Leader nextLeader() {
    return new Leader(context(), ++serial, OptionalLong.empty(), _ -> {});
  }

  private void deliver(NodeId to, ControlMessage message) {
    NodeIdentity node = up.get(to);
    if (message instanceof ControlMessage.CallReply(long id, LeaderReply reply)) {
      replies.put(id, reply);
    } else if (message instanceof ControlMessage.Probe && node != null) {
      leader.probeAnswered(
          to,
          new ControlMessage.ProbeReply(
              node.incarnation(),
              folders.getOrDefault(to, HistoryPosition.NONE),
              folders.getOrDefault(to, HistoryPosition.NONE).version(),
              remembered,
              peersIdleNanos,
              clock.millis() + peerWallErrorMillis.getOrDefault(to, 0L),
              false));
    }
  }

  private Set<Integer> coldPartitionsOf(NodeId node) {
    return state().view().placement().stream()
        .filter(each -> each.cold().contains(node))
        .map(ReplicaSet::partition)
        .collect(Collectors.toSet());
  }

  private void report() {
    long reportVersion = state().epoch().reportVersion();
    Set<Integer> partial = lacking.isEmpty() && unavailable.isEmpty() ? Set.of() : this.partial;
    Set<Long> all = new TreeSet<>(lacking);
    all.addAll(unavailable);
    Set<Integer> repairing =
        lacking.isEmpty() && unavailable.stream().allMatch(state()::isIrreplaceable)
            ? Set.of()
            : partial;
    List<Part> lost = unavailable.stream().map(this::lostPartOf).toList();
    for (NodeId node : up.keySet()) {
      leader.report(
          new FileReport(
              node,
              reportVersion,
              ++serial,
              coldReplicasLag ? coldPartitionsOf(node) : partial,
              coldReplicasLag ? coldPartitionsOf(node) : repairing,
              all,
              coldReplicasFetch
                  ? state().all(TableParts.class).stream()
                      .map(TableParts::table)
                      .collect(Collectors.toSet())
                  : Set.of(),
              StandInReport.NONE,
              lost,
              unknownRecords,
              uncheckpointed.stream()
                  .collect(Collectors.toMap(partition -> partition, _ -> oldestUncheckpointed)),
              unusualDisks.getOrDefault(node, disk),
              Map.of()));
    }
  }

  private Part lostPartOf(long table) {
    return state().find(TableParts.class, table).stream()
        .flatMap(found -> found.parts().stream())
        .filter(part -> partial.contains(part.partition()))
        .findFirst()
        .orElse(new Part(table, 0, 0, 0, 0, 0));
  }
}
