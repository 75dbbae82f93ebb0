package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.accrete.server.process.Logs;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A replacement gets as far as one of its steps, which reaches only some nodes. Then every node
 * crashes, and one may lose its disk. They must elect a leader once all are back.
 */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedReplacementTest {
  private static final int SUCCESSOR = 3;

  /** For the nodes that are reached to write what they were sent. */
  private static final Duration SETTLING = Duration.ofMillis(500);

  /** What the leader sends, in order. */
  enum Step {
    COPY_OF_THE_LOG,
    JOINT_CONFIGURATION,
    NEW_CONFIGURATION
  }

  enum Role {
    LEADER,
    STAYING,
    LEAVING,
    SUCCESSOR
  }

  /** Its time passes only when it is told to. */
  private static final class ManualTimer implements Replacement.Timer {
    private record Alarm(Duration at, Runnable task) {}

    private final List<Alarm> alarms = new ArrayList<>();
    private Duration now = Duration.ZERO;

    @Override
    public Executor after(Duration delay, Executor executor) {
      return task -> set(delay, () -> executor.execute(task));
    }

    synchronized void advance(Duration time) {
      now = now.plus(time);
      List<Alarm> due = alarms.stream().filter(alarm -> alarm.at().compareTo(now) <= 0).toList();
      due.forEach(alarm -> alarm.task().run());
      alarms.removeAll(due);
    }

    private synchronized void set(Duration delay, Runnable task) {
      alarms.add(new Alarm(now.plus(delay), task));
    }
  }

  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  static List<Arguments> cases() {
    List<Arguments> cases = new ArrayList<>();
    cases.add(Arguments.of(Step.COPY_OF_THE_LOG, Set.of(), Set.of()));
    cases.add(Arguments.of(Step.COPY_OF_THE_LOG, Set.of(), Set.of(Role.LEADER)));
    for (Step step : List.of(Step.JOINT_CONFIGURATION, Step.NEW_CONFIGURATION)) {
      for (Set<Role> reached :
          List.<Set<Role>>of(
              Set.of(), Set.of(Role.STAYING), Set.of(Role.SUCCESSOR, Role.LEAVING))) {
        for (Set<Role> wiped :
            List.<Set<Role>>of(
                Set.of(), Set.of(Role.LEADER), Set.of(Role.STAYING), Set.of(Role.SUCCESSOR))) {
          cases.add(Arguments.of(step, reached, wiped));
        }
      }
    }
    return cases;
  }

  @ParameterizedTest(name = "{0} reaches {1}, and {2} is wiped")
  @MethodSource("cases")
  void everyNodeCrashes(Step step, Set<Role> reached, Set<Role> wiped) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      IntStream.rangeClosed(0, SUCCESSOR)
          .forEach(member -> group.identity(member).record(LastSeen.only(1)));
      group.start(SUCCESSOR);
      ToIntFunction<Role> member = replaceAsFarAs(step, reached, group);

      group.close();
      for (Role role : wiped) {
        group.wipe(member.applyAsInt(role));
      }
      group.passes = (_, _) -> true;
      IntStream.rangeClosed(0, SUCCESSOR).forEach(group::start);
      group.commit("after");
      assertEquals(List.of("kept", "after"), group.confirmed(group.leader()));
    }
  }

  @Test
  void aSuccessorThatDiesDuringTheCopyIsGivenUpWhileCommitsGoOn() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int leaving = (group.leader() + 1) % 3;
      beginAndWaitAt(Step.COPY_OF_THE_LOG, group, leaving, () -> group.stop(SUCCESSOR));
      replaceWhileBusy(group, leaving, 4);
    }
  }

  /** As when a snapshot purges the entries that the sender is reading. */
  @Test
  void aCopyWhoseSenderFailsIsGivenUpWhileCommitsGoOn() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int leaving = (group.leader() + 1) % 3;
      AtomicBoolean failed = new AtomicBoolean();
      group.passes =
          (to, request) -> {
            if (carries(request, Step.COPY_OF_THE_LOG, to) && !failed.getAndSet(true)) {
              throw new IllegalStateException("the entry is gone");
            }
            return true;
          };
      group.stop(leaving);
      replaceWhileBusy(group, leaving, SUCCESSOR);
      assertTrue(failed.get());
    }
  }

  /**
   * By the leader's clock, each of some 20 chunks takes all the time that a follower has for it.
   */
  @Test
  void aCopyWhoseChunksAllArriveInTimeIsNotGivenUp() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      List<String> entries = group.outrunTheLog("xx");
      ManualTimer timer = new ManualTimer();
      group.timer = timer;
      Duration timeout = Duration.ofNanos(HeartbeatSettings.DEFAULT.silenceNanos());
      group.passes =
          (to, request) -> {
            if (to == SUCCESSOR && request instanceof ConsensusRequest.Install) {
              timer.advance(timeout.multipliedBy(LinkRpc.TIMEOUTS_TO_WRITE));
            }
            return true;
          };
      int leaving = (group.leader() + 1) % 3;
      group.stop(leaving);
      group.start(SUCCESSOR);
      group.replace(leaving, SUCCESSOR);
      assertTrue(entries.equals(group.confirmed(SUCCESSOR)), "its entries differ");
    }
  }

  @Test
  void aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheCopy() throws InterruptedException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      loseTheStayingFollowerAt(Step.COPY_OF_THE_LOG, group);
      group.commit("after");
    }
  }

  @Test
  void aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheSwap() throws InterruptedException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      RaftConsensus leader = loseTheStayingFollowerAt(Step.JOINT_CONFIGURATION, group);
      assertTrue(TestCoordinators.succeeds(leader.propose(new byte[1])), "nothing is committed");
    }
  }

  static List<Arguments> losses() {
    List<Arguments> cases = new ArrayList<>();
    for (Step step : List.of(Step.JOINT_CONFIGURATION, Step.NEW_CONFIGURATION)) {
      for (Role lost : Role.values()) {
        cases.add(Arguments.of(lost, step, Set.of()));
      }
      cases.add(Arguments.of(Role.LEADER, step, Set.of(Role.STAYING)));
    }
    cases.add(Arguments.of(Role.LEADER, Step.NEW_CONFIGURATION, Set.of(Role.SUCCESSOR)));
    return cases;
  }

  @ParameterizedTest(name = "{0} is lost when {1} has reached {2}")
  @MethodSource("losses")
  void theOthersGoOnWithoutAnyOneNode(Role lost, Step step, Set<Role> reached) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.start(SUCCESSOR);
      group.stop(replaceAsFarAs(step, reached, group).applyAsInt(lost));
      group.passes = (_, _) -> true;
      group.commit("after");
      assertEquals(List.of("kept", "after"), group.confirmed(group.leader()));
    }
  }

  private static void replaceWhileBusy(TestCoordinators group, int leaving, int successor) {
    group.start(successor);
    TestCoordinators.await(
        "a successor that votes",
        () -> {
          group.commit("busy");
          LockSupport.parkNanos(SETTLING.toNanos());
          RaftConsensus leader = group.consensus(group.leader());
          leader.replace(group.id(leaving), group.id(successor));
          return leader.voters().voting().contains(group.id(successor));
        });
  }

  /** Returns who has each role. */
  private static ToIntFunction<Role> replaceAsFarAs(
      Step step, Set<Role> reached, TestCoordinators group) throws InterruptedException {
    int leader = group.leader();
    ToIntFunction<Role> member =
        role -> role == Role.SUCCESSOR ? SUCCESSOR : (leader + role.ordinal()) % 3;
    Set<Integer> addressed = ConcurrentHashMap.newKeySet();
    group.passes =
        (to, request) -> {
          if (step != Step.NEW_CONFIGURATION && carries(request, Step.NEW_CONFIGURATION, to)) {
            return false;
          } else if (!carries(request, step, to)) {
            return true;
          }
          addressed.add(to);
          return reached.stream().anyMatch(role -> member.applyAsInt(role) == to);
        };
    NodeId leaving = group.id(member.applyAsInt(Role.LEAVING));
    TestCoordinators.await(
        step.toString(),
        () -> {
          // A pause of this process may have moved the lead before the replacement began.
          group
              .findLeader()
              .filter(other -> other != leader && addressed.isEmpty())
              .ifPresent(other -> group.consensus(other).handOver(group.id(leader)));
          group.consensus(leader).replace(leaving, group.id(SUCCESSOR));
          return !addressed.isEmpty();
        });
    Thread.sleep(SETTLING);
    return member;
  }

  /** Returns the leader. */
  private static RaftConsensus loseTheStayingFollowerAt(Step step, TestCoordinators group)
      throws InterruptedException {
    int leader = group.leader();
    beginAndWaitAt(step, group, (leader + 1) % 3, () -> group.stop((leader + 2) % 3));
    Thread.sleep(SETTLING.multipliedBy(4));
    return group.consensus(leader);
  }

  /** Begins a replacement, and holds up one of its steps while a fault happens. */
  private static void beginAndWaitAt(
      Step step, TestCoordinators group, int leaving, Runnable fault) {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    CompletableFuture<Void> goOn = new CompletableFuture<>();
    group.passes =
        (to, request) -> {
          if (carries(request, step, to) && reached.complete(null)) {
            goOn.join();
            return to == SUCCESSOR;
          }
          return true;
        };
    group.start(SUCCESSOR);
    TestCoordinators.await(
        step.toString(),
        () -> {
          group.consensus(group.leader()).replace(group.id(leaving), group.id(SUCCESSOR));
          return reached.isDone();
        });
    try {
      fault.run();
    } finally {
      goOn.complete(null);
    }
  }

  private static boolean carries(ConsensusRequest request, Step step, int to) {
    if (!(request instanceof ConsensusRequest.Append(byte[] message))) {
      return false;
    }
    List<RaftConfigurationProto> configurations =
        entries(message).stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .map(LogEntryProto::getConfigurationEntry)
            .toList();
    return switch (step) {
      case COPY_OF_THE_LOG -> to == SUCCESSOR && !configurations.isEmpty();
      case JOINT_CONFIGURATION ->
          configurations.stream().anyMatch(each -> each.getOldPeersCount() > 0);
      case NEW_CONFIGURATION ->
          configurations.stream()
              .anyMatch(each -> each.getOldPeersCount() == 0 && namesTheSuccessor(each));
    };
  }

  private static boolean namesTheSuccessor(RaftConfigurationProto configuration) {
    return configuration.getPeersList().stream()
        .anyMatch(peer -> peer.getAddress().startsWith("coordinator" + SUCCESSOR));
  }

  private static List<LogEntryProto> entries(byte[] append) {
    try {
      return AppendEntriesRequestProto.parseFrom(append).getEntriesList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
