package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.server.process.Logs;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class LeaderLossTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyLeaderInTurnIsReplacedAndReturns(int size) {
    try (TestCoordinators group = new TestCoordinators(root, size)) {
      for (String entry : List.of("a", "b", "c")) {
        int leader = group.leader();
        group.stop(leader);
        group.commit(entry);
        group.start(leader);
        group.awaitCaughtUp();
      }
      for (int member = 0; member < size; member++) {
        assertEquals(List.of("a", "b", "c"), group.confirmed(member));
      }
    }
  }

  @Test
  void aLeaderThatIsCutOffNeitherCommitsNorConfirms() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("before");
      int deposed = group.leader();
      group.cutOff(deposed);
      CompletableFuture<Void> write = group.consensus(deposed).propose("lost".getBytes(UTF_8));
      CompletableFuture<Void> read = group.consensus(deposed).confirm();
      group.commit("after");
      assertFalse(TestCoordinators.succeeds(CompletableFuture.anyOf(write, read)));
      group.heal();
      assertEquals(List.of("before", "after"), group.confirmed(deposed));
    }
  }

  /** Ratis asks nobody about a read if nothing has been committed since the last one. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void norDoesOneWhoseLogIsIdle(int size) throws InterruptedException {
    try (TestCoordinators group = new TestCoordinators(root, size)) {
      group.commit("before");
      // Ratis follows each entry with one of its own, which must be committed too.
      Thread.sleep(1000);
      int deposed = group.leader();
      group.confirmed(deposed);
      group.cutOff(deposed);
      CompletableFuture<Void> early = group.consensus(deposed).confirm();
      group.commit("after");
      CompletableFuture<Void> late = group.consensus(deposed).confirm();
      assertFalse(TestCoordinators.succeeds(late), "it hid a committed entry");
      assertFalse(TestCoordinators.succeeds(early), "it asked no quorum");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void theWholeGroupRestarts(int size) {
    try (TestCoordinators group = new TestCoordinators(root, size)) {
      group.commit("kept");
    }
    try (TestCoordinators group = new TestCoordinators(root, size)) {
      assertEquals(List.of("kept"), group.confirmed(group.leader()));
    }
  }

  /** As when the followers' fsyncs queue behind an index build. */
  @Test
  void slowFollowersDoNotDeposeAHealthyLeader() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("before");
      OptionalLong term = group.consensus(group.leader()).leadingTerm();
      group.writeDelay = Duration.ofMillis(2500);
      group.commit("x".repeat(2000));
      group.commit("y".repeat(2000));
      assertEquals(term, group.consensus(group.leader()).leadingTerm());
    }
  }

  /** The failure timeout is long, so that the delay is seconds short of it. */
  @Test
  void aLeaderWhoseStatusComesLateIsStillDefendedAgainstPreVotes() throws InterruptedException {
    HeartbeatSettings timings = HeartbeatSettings.DEFAULT.forCluster(3, 10_000_000_000L);
    try (TestCoordinators group = new TestCoordinators(root, 3, each -> "host" + each, timings)) {
      RaftConsensus follower = group.consensus((group.leader() + 1) % 3);
      TestCoordinators.await("the leader's status", follower::hearsALeader);
      group.passes = (_, request) -> !(request instanceof ConsensusRequest.GetStatus);
      Thread.sleep(Duration.ofSeconds(1));
      assertTrue(follower.hearsALeader());

      TestCoordinators.await("the failure timeout", () -> !follower.hearsALeader());
    }
  }

  /** Each round of the monitor is held up, so that it takes every silence for its own. */
  @Test
  void butNotForEverByAFollowerThatStutters() throws InterruptedException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      RaftConsensus follower = group.consensus((group.leader() + 1) % 3);
      TestCoordinators.await("the leader's status", follower::hearsALeader);
      group.passes =
          (_, request) -> {
            boolean asksForStatus = request instanceof ConsensusRequest.GetStatus;
            if (asksForStatus) {
              new CompletableFuture<>().completeOnTimeout(0, 900, TimeUnit.MILLISECONDS).join();
            }
            return !asksForStatus;
          };
      Thread.sleep(Duration.ofSeconds(10)); // The failure timeout can grow to six.
      assertFalse(follower.hearsALeader());
    }
  }

  /** The tests that fill a log rely on this when a busy machine pauses their leader. */
  @Test
  void aLongRunOfEntriesOutlivesItsLeader() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int first = group.leader();
      group.passes =
          (_, _) -> {
            if (group.entries(first).size() > 100) {
              group.cutOff(first);
            }
            return true;
          };
      List<String> entries = IntStream.range(0, 600).mapToObj(Integer::toString).toList();
      group.commitAll(entries);
      group.passes = (_, _) -> true;
      assertEquals(entries, group.confirmed(group.leader()));
    }
  }

  @Test
  void twoOfThreeRestart() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      int leader = group.leader();
      List<Integer> restarted = List.of(leader, (leader + 1) % 3);
      restarted.forEach(group::stop);
      restarted.forEach(group::start);
      group.commit("new");
      assertEquals(List.of("kept", "new"), group.confirmed(leader));
    }
  }
}
