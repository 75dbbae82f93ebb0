package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.consensus.ConsensusRequest.Envelope;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** Real Ratis servers on real folders, joined by a network that a test can cut. */
final class TestCoordinators implements AutoCloseable {
  private static final int SPARES = 4;
  private static final int ENTRIES_AT_ONCE = 256;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** A state machine that lists its entries. */
  static final class Entries implements Consensus.StateMachine {
    final List<String> applied = new CopyOnWriteArrayList<>();
    private final Runnable beforeRestore;

    Entries(Runnable beforeRestore) {
      this.beforeRestore = beforeRestore;
    }

    @Override
    public void apply(byte[] entry) {
      applied.add(new String(entry, UTF_8));
    }

    @Override
    public void snapshot(OutputStream out) throws IOException {
      out.write(String.join(",", applied).getBytes(UTF_8));
    }

    @Override
    public void restore(InputStream snapshot) throws IOException {
      beforeRestore.run();
      applied.clear();
      applied.addAll(List.of(new String(snapshot.readAllBytes(), UTF_8).split(",")));
      applied.remove("");
    }

    @Override
    public void clear() {
      applied.clear();
    }

    @Override
    public HistoryPosition position() {
      List<String> all = List.copyOf(applied);
      return new HistoryPosition(1, all.isEmpty() ? 0 : all.getLast().hashCode(), all.size());
    }

    @Override
    public boolean contradicts(HistoryPosition other) {
      return applied.stream()
          .skip(Math.max(0, other.version() - 1))
          .limit(Math.min(1, other.version()))
          .anyMatch(entry -> entry.hashCode() != other.term());
    }
  }

  private record Member(RaftConsensus consensus, Entries entries) {}

  private final Path root;
  private final int size;
  private final IntFunction<String> hosts;
  private final HeartbeatSettings timings;
  private final List<NodeId> ids;
  private final Map<Integer, FolderIdentity> identities = new ConcurrentHashMap<>();
  private final Map<Integer, Member> running = new ConcurrentHashMap<>();
  private final List<RaftConsensus> lives = new ArrayList<>();
  private final Set<Integer> cut = ConcurrentHashMap.newKeySet();

  /** Runs on a member's own thread whenever it is about to load a snapshot. */
  volatile Runnable beforeRestore = () -> {};

  /** How late frames of a kilobyte or more arrive, as if the disks were slow to write them. */
  volatile Duration writeDelay = Duration.ZERO;

  /** Names that lead to another member's process. */
  final Map<Integer, Integer> aliases = new ConcurrentHashMap<>();

  volatile Replacement.Timer timer = Replacement.Timer.REAL;

  /** Whether requests and answers get from the first member to the second. */
  volatile BiPredicate<Integer, Integer> linked = (_, _) -> true;

  /** Whether a request is delivered to the member that it is for. */
  volatile BiPredicate<Integer, ConsensusRequest> passes = (_, _) -> true;

  /** Takes a request that passes on its way to a member, and may delay it or change it. */
  volatile @Nullable BiFunction<Integer, ConsensusRequest, CompletableFuture<ConsensusRequest>>
      detour;

  TestCoordinators(Path root, int size) {
    this(root, size, member -> "host" + member);
  }

  TestCoordinators(Path root, int size, IntFunction<String> hosts) {
    this(root, size, hosts, HeartbeatSettings.DEFAULT);
  }

  TestCoordinators(Path root, int size, IntFunction<String> hosts, HeartbeatSettings timings) {
    this.timings = timings;
    this.hosts = hosts;
    this.root = root;
    this.size = size;
    ids =
        IntStream.range(0, size + SPARES)
            .mapToObj(i -> new NodeId("coordinator" + i + ":1"))
            .toList();
    if (!SurvivingLog.isIn(folder(0))) {
      begin(0, new Entries(() -> {}), ids.subList(0, size));
    }
    IntStream.range(0, size).forEach(this::start);
    awaitCaughtUp();
  }

  /**
   * Does what {@code accrete recover} does, with every member stopped, and starts the new group.
   */
  void recover(int survivor, int... members) throws IOException {
    Entries kept = new Entries(() -> {});
    SurvivingLog.replay(folder(survivor), kept);
    for (int member : members) {
      new LogFolder(folder(member)).retireLog();
    }
    begin(survivor, kept, IntStream.of(members).mapToObj(ids::get).toList());
    IntStream.of(members).forEach(this::start);
  }

  private void begin(int member, Entries state, List<NodeId> coordinators) {
    FirstLog log = new FirstLog(folder(member), 1);
    try {
      log.stage(1, coordinators, state::snapshot);
      log.install();
      log.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  NodeId id(int member) {
    return ids.get(member);
  }

  /** Has no cluster unless the test gives it one, as the control agent would. */
  FolderIdentity identity(int member) {
    return identities.computeIfAbsent(member, _ -> FolderIdentity.inMemory());
  }

  Path folder(int member) {
    return root.resolve("member" + member);
  }

  /** The files in a member's folder whose names begin so, in order. */
  List<Path> files(int member, String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder(member))) {
      return files.filter(file -> file.toFile().getName().startsWith(prefix)).sorted().toList();
    }
  }

  /** Gives a member that has been stopped an empty disk. */
  void wipe(int member) throws IOException {
    FileUtils.deleteFully(folder(member));
    identities.remove(member);
  }

  void start(int member) {
    start(member, folder(member));
  }

  /** Takes the member's place at once. Its earlier life, if any, is heard no more. */
  void start(int member, Path folder) {
    start(member, folder, ids.subList(0, size));
  }

  void start(int member, Path folder, List<NodeId> seeds) {
    Entries entries = new Entries(() -> beforeRestore.run());
    Network network = (to, _, frame) -> deliver(member, entries, ids.indexOf(to), frame);
    RaftConsensus consensus =
        new RaftConsensus(
            folder,
            ids.get(member),
            hosts.apply(member),
            seeds,
            identity(member),
            network,
            timings,
            (delay, executor) -> timer.after(delay, executor));
    lives.add(consensus);
    running.put(member, new Member(consensus, entries));
    consensus.start(entries);
  }

  void stop(int member) {
    Member stopped = Objects.requireNonNull(running.remove(member));
    reportBroken(member);
    stopped.consensus().close();
  }

  void reportBroken(int member) {
    running.values().forEach(other -> other.consensus().unreachable(ids.get(member)));
  }

  /** Silently drops everything to and from a member. */
  void cutOff(int member) {
    cut.add(member);
  }

  void reconnect(int member) {
    cut.remove(member);
  }

  void heal() {
    cut.clear();
  }

  RaftConsensus consensus(int member) {
    return Objects.requireNonNull(running.get(member)).consensus();
  }

  List<String> entries(int member) {
    return Objects.requireNonNull(running.get(member)).entries().applied;
  }

  /** The leader among the members that are not cut off. */
  Optional<Integer> findLeader() {
    return running.keySet().stream()
        .filter(member -> !cut.contains(member) && consensus(member).leadingTerm().isPresent())
        .findFirst();
  }

  int leader() {
    AtomicInteger leader = new AtomicInteger();
    await("a leader", () -> findLeader().map(leader::getAndSet).isPresent());
    return leader.get();
  }

  /** Proposes until the entry is committed, which may repeat it. */
  void commit(String entry) {
    await(entry, () -> succeeds(consensus(leader()).propose(entry.getBytes(UTF_8))));
  }

  /** Commits so much that the earlier entries are to be had only in a snapshot. */
  List<String> outrunTheLog(String filling) {
    List<String> entries =
        IntStream.range(0, 3 * RatisSettings.ENTRIES_PER_SNAPSHOT)
            .mapToObj(i -> i + filling.repeat(4000))
            .toList();
    commitAll(entries);
    return entries;
  }

  /** Commits many entries in order. Only a change of leader excuses a failure, and repeats some. */
  void commitAll(List<String> entries) {
    for (int from = 0; from < entries.size(); from += ENTRIES_AT_ONCE) {
      List<String> batch = entries.subList(from, Math.min(entries.size(), from + ENTRIES_AT_ONCE));
      await(
          "a batch of entries",
          () -> {
            RaftConsensus leader = consensus(leader());
            OptionalLong term = leader.leadingTerm();
            boolean committed =
                CompletableFuture.allOf(
                        batch.stream()
                            .map(entry -> leader.propose(entry.getBytes(UTF_8)))
                            .toArray(CompletableFuture[]::new))
                    .orTimeout(PATIENCE.toSeconds() / 3, TimeUnit.SECONDS)
                    .handle((_, failure) -> failure == null)
                    .join();
            if (!committed && term.isPresent()) {
              await(
                  "the end of the term that failed a batch",
                  () -> !leader.leadingTerm().equals(term));
            }
            return committed;
          });
    }
  }

  /** Asks until the successor, which must be running, votes in the other's place. */
  void replace(int leaving, int successor) {
    await(
        "a successor that votes",
        () -> {
          RaftConsensus leader = consensus(leader());
          leader.replace(id(leaving), id(successor));
          return leader.voters().voting().contains(id(successor));
        });
  }

  /** Starts a spare, and asks until it votes beside the others. */
  void add(int successor) {
    start(successor);
    await(
        "another coordinator",
        () -> {
          RaftConsensus leader = consensus(leader());
          leader.add(id(successor));
          return leader.voters().voting().contains(id(successor));
        });
  }

  void awaitCaughtUp() {
    await("catching up", () -> running.values().stream().allMatch(m -> m.consensus().caughtUp()));
  }

  /** What a member has applied after a linearizable read, without repeats. */
  List<String> confirmed(int member) {
    await("a read", () -> succeeds(consensus(member).confirm()));
    return entries(member).stream().distinct().toList();
  }

  static boolean succeeds(CompletableFuture<?> future) {
    return future.orTimeout(4, TimeUnit.SECONDS).handle((_, failure) -> failure == null).join();
  }

  static void await(String what, BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      assertTrue(Instant.now().isBefore(deadline), "gave up waiting for " + what);
      LockSupport.parkNanos(2_000_000);
    }
  }

  @Override
  public void close() {
    running.clear();
    try (ExecutorService closing = Executors.newVirtualThreadPerTaskExecutor()) {
      lives.forEach(life -> closing.execute(life::close));
    }
  }

  /** See {@link org.accrete.server.rpc.RpcChannel} for the header. */
  private static Envelope envelopeIn(byte[] frame) {
    return Codec.decode(Envelope.class, Arrays.copyOfRange(frame, HEADER_BYTES, frame.length));
  }

  private static byte[] withRequest(byte[] frame, ConsensusRequest request) {
    Envelope sent = envelopeIn(frame);
    byte[] body =
        Codec.encode(
            Envelope.class,
            new Envelope(
                sent.addressee(), sent.cluster(), sent.applied(), sent.configuration(), request));
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .put(frame, 0, HEADER_BYTES)
        .put(body)
        .array();
  }

  private void deliver(int from, Entries life, int to, byte[] frame) {
    Member sender = running.get(from);
    Member receiver = running.get(aliases.getOrDefault(to, to));
    if (sender == null || sender.entries() != life || cut.contains(from) || cut.contains(to)) {
      return;
    }
    if (!linked.test(from, to)
        || (frame[0] == 0 && !passes.test(to, envelopeIn(frame).request()))) {
      return;
    }
    var way = detour;
    if (receiver == null) {
      sender.consensus().unreachable(ids.get(to));
    } else if (frame[0] == 0 && way != null) {
      var _ =
          way.apply(to, envelopeIn(frame).request())
              .thenAccept(request ->
                  receiver.consensus().receive(ids.get(from), withRequest(frame, request)));
    } else if (frame.length >= 1024 && writeDelay.isPositive()) {
      CompletableFuture.delayedExecutor(writeDelay.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> receiver.consensus().receive(ids.get(from), frame));
    } else {
      receiver.consensus().receive(ids.get(from), frame);
    }
  }
}
