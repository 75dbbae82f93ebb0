package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.accrete.server.process.Logs;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * The scenario of {@link DelayedStepsTest}. In each round an entry reaches a bare majority, the
 * leader is deposed while one step is held, and the old leader then hears its followers' answers
 * before it hears of the election.
 *
 * <p>The short waits only shape the schedule. Every check holds however late anything is.
 */
public final class DelayedElections implements Callable<Boolean> {
  /** A held step may rightly prevent what is waited for. */
  private static final Duration ELECTION = Duration.ofSeconds(1);

  private static final Duration COMMIT = Duration.ofMillis(200);
  private static final int MOST_ROUNDS_FOR_A_STEP = 50;

  /**
   * @param deposesTwice even if the step is held before the first election
   * @param statusComesFirst whether the old leader hears of its successor before it gets entries
   * @param healsFirst whether every link is back before the step goes on
   */
  private record Schedule(boolean deposesTwice, boolean statusComesFirst, boolean healsFirst) {
    static final Schedule PLAIN = new Schedule(false, false, false);

    static Schedule drawn(Random random) {
      return new Schedule(random.nextBoolean(), random.nextBoolean(), random.nextBoolean());
    }
  }

  private record Link(int from, int to) {}

  private final TestCoordinators group;
  private final List<Integer> members;
  private final List<String> steps;
  private final long seed;
  private final Set<Link> cut = ConcurrentHashMap.newKeySet();
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private final Map<Long, String> leaders = new ConcurrentHashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private volatile boolean onlyStatus;
  private int proposals;

  public DelayedElections(Path root, int size, long seed, List<String> steps) {
    Logs.configure(Level.OFF);
    this.seed = seed;
    this.steps = steps;
    members = IntStream.range(0, size).boxed().toList();
    group = new TestCoordinators(root, size);
    group.linked = (from, to) -> !cut.contains(new Link(from, to));
    group.passes =
        (_, request) -> {
          noteLeader(request);
          return !onlyStatus || request instanceof ConsensusRequest.GetStatus;
        };
  }

  @Override
  public Boolean call() {
    try (group) {
      settle("the start");
      for (String step : steps) {
        Random random = new Random(seed * 31 + step.hashCode());
        var _ = round(step, Schedule.PLAIN, random);
        int rounds = 1;
        while (!round(step, Schedule.drawn(random), random)) {
          assertTrue(++rounds <= MOST_ROUNDS_FOR_A_STEP, step + " is never reached");
        }
      }
    }
    return true;
  }

  /** Says whether the step was held. */
  private boolean round(String step, Schedule schedule, Random random) {
    int leader = group.leader();
    List<Integer> followers = new ArrayList<>(others(leader));
    Collections.shuffle(followers, random);
    List<Integer> near = followers.subList(0, followers.size() / 2);
    List<Integer> far = followers.subList(near.size(), followers.size());

    if (step.contains("install") || step.contains("reload")) {
      leaveBehind(far.getFirst());
      leader = group.leader();
    }
    boolean snapshots = step.contains("Snapshot") || step.contains("Purge");
    within(COMMIT, () -> false); // Ratis follows each commit with an entry of its own.
    boolean reached;
    try (HeldStep held = new HeldStep(step, near.size())) {
      if (snapshots) {
        fillTheLog(leader);
      }
      if (!cut.isEmpty()) {
        heal();
        within(ELECTION, held::isReached);
      }
      separate(leader, far);
      CompletableFuture<?> promised = propose(leader);
      within(ELECTION, () -> promised.isDone() || held.isReached());

      boolean heldBefore = held.isReached();
      Optional<Integer> next = depose(leader);
      if (!heldBefore || schedule.deposesTwice) {
        if (schedule.statusComesFirst) {
          onlyStatus = true;
          heal();
          within(COMMIT, () -> false);
          onlyStatus = false;
          separate(leader, others(leader));
        }
        heal();
        if (next.isPresent()) {
          within(COMMIT, propose(next.get())::isDone);
          leader = next.get();
          var _ = depose(leader);
        }
      }
      if (schedule.healsFirst) {
        heal();
        within(COMMIT, () -> false);
      }
      for (int follower : others(leader)) {
        cut.remove(new Link(follower, leader));
      }
      reached = held.isReached();
      held.release();
      within(COMMIT, promised::isDone);
    }
    heal();
    settle(step);
    return reached;
  }

  /** Cuts a leader off with an entry that only it has, and gives its successor one to commit. */
  private Optional<Integer> depose(int leader) {
    separate(leader, others(leader));
    var _ = propose(leader);
    long term = group.consensus(leader).leadingTerm().orElse(0);
    within(
        ELECTION,
        () -> {
          others(leader).forEach(other -> group.consensus(other).unreachable(group.id(leader)));
          return leaderAfter(term).isPresent();
        });
    Optional<Integer> next = leaderAfter(term);
    next.ifPresent(member -> within(COMMIT, propose(member)::isDone));
    members.forEach(this::read);
    return next;
  }

  /** A term's end closes a segment, and the next snapshot deletes it. */
  private void leaveBehind(int member) {
    separate(member, others(member));
    int leader = group.leader();
    long term = group.consensus(leader).leadingTerm().orElse(0);
    within(COMMIT, propose(leader)::isDone);
    int successor = others(leader).stream().filter(other -> other != member).findFirst().get();
    group.consensus(leader).handOver(group.id(successor));
    within(ELECTION, () -> leaderAfter(term).isPresent());
    fillTheLog(group.leader());
    within(COMMIT, () -> false);
  }

  private void fillTheLog(int leader) {
    for (int i = 0; i < RatisSettings.ENTRIES_PER_SNAPSHOT; i++) {
      var _ = propose(leader);
    }
    within(ELECTION.multipliedBy(3), propose(leader)::isDone);
  }

  private CompletableFuture<?> propose(int member) {
    String entry = "entry" + ++proposals;
    return ask(member, consensus -> consensus.propose(entry.getBytes(UTF_8)))
        .thenRun(() -> acknowledged.add(entry));
  }

  private void read(int member) {
    Set<String> unseen = new HashSet<>(acknowledged);
    var _ =
        ask(member, RaftConsensus::confirm)
            .thenRun(() -> {
              List<String> seen = List.copyOf(group.entries(member));
              seen.forEach(unseen::remove);
              // The list is empty for a moment while a later snapshot is loaded.
              if (!unseen.isEmpty() && !seen.isEmpty()) {
                violations.add("a read at member %d misses %s".formatted(member, unseen));
              }
            });
  }

  /** The caller of a coordinator waits for some steps itself. */
  private CompletableFuture<Void> ask(
      int member, Function<RaftConsensus, CompletableFuture<Void>> request) {
    return CompletableFuture.completedFuture(group.consensus(member))
        .thenComposeAsync(request, Thread::startVirtualThread);
  }

  /** Waits until every member has applied a new entry, and checks what they hold. */
  private void settle(String after) {
    Set<String> promised = new HashSet<>(acknowledged);
    String[] last = {""};
    TestCoordinators.await(
        "a commit after holding " + after,
        () -> {
          checkAgreement(after);
          CompletableFuture<?> proposal = leaderAfter(0).map(this::propose).orElse(null);
          last[0] = "entry" + proposals;
          return proposal != null && TestCoordinators.succeeds(proposal);
        });
    TestCoordinators.await(
        "every member to catch up after holding " + after,
        () -> {
          checkAgreement(after);
          return members.stream()
              .allMatch(m -> group.consensus(m).caughtUp() && group.entries(m).contains(last[0]));
        });
    for (int member : members) {
      Set<String> lost = new HashSet<>(promised);
      group.entries(member).forEach(lost::remove);
      assertEquals(Set.of(), lost, "acknowledged entries were lost by holding " + after);
    }
  }

  private void checkAgreement(String after) {
    assertEquals(List.of(), violations, "after holding " + after);
    List<List<String>> all = members.stream().map(m -> List.copyOf(group.entries(m))).toList();
    for (List<String> one : all) {
      for (List<String> other : all) {
        for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
          assertEquals(one.get(i), other.get(i), () -> "histories part after holding " + after);
        }
      }
    }
  }

  private void noteLeader(ConsensusRequest request) {
    if (request instanceof ConsensusRequest.Append(byte[] message)) {
      try {
        AppendEntriesRequestProto append = AppendEntriesRequestProto.parseFrom(message);
        String sender = append.getServerRequest().getRequestorId().toStringUtf8();
        if (!leaders.computeIfAbsent(append.getLeaderTerm(), _ -> sender).equals(sender)) {
          violations.add("term " + append.getLeaderTerm() + " has two leaders");
        }
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Optional<Integer> leaderAfter(long term) {
    return members.stream()
        .filter(member -> group.consensus(member).leadingTerm().orElse(0) > term)
        .findFirst();
  }

  private void separate(int member, List<Integer> others) {
    for (int other : others) {
      cut.add(new Link(member, other));
      cut.add(new Link(other, member));
    }
  }

  /** Calls that were lost on a link fail as it is made anew, and do not wait for their timeouts. */
  private void heal() {
    cut.clear();
    for (int member : members) {
      others(member).forEach(other -> group.consensus(member).linkBroken(group.id(other)));
    }
  }

  private List<Integer> others(int member) {
    return members.stream().filter(other -> other != member).toList();
  }

  static void within(Duration time, BooleanSupplier condition) {
    long deadline = System.nanoTime() + time.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(5_000_000);
    }
  }
}
