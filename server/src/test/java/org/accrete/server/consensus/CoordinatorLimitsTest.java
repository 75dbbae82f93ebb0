package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.server.TestFolders;
import org.accrete.server.process.Logs;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults that hit more than one coordinator at once: what they survive, and what they cannot. */
@Execution(ExecutionMode.CONCURRENT)
class CoordinatorLimitsTest {
  /** Long enough for several elections, were any possible. */
  private static final Duration TEMPTATION = Duration.ofSeconds(5);

  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  /** The restarted one may have forgotten a decision that only the absent one still has. */
  @Test
  void twoOfThreeWaitAfterARestartUntilTheyAreRecovered() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.confirmed(0);
      group.close();
      List.of(0, 1).forEach(group::start);
      assertGoesOnOnlyOnceRecovered(group, 0, 0, 1, 3);
    }
  }

  @Test
  void twoOfThreeGoOnAfterARestart() {
    ExpectedFailure.of(
        "bugs/restart-needs-every-coordinator.md",
        "no leader",
        () -> {
          try (TestCoordinators group = new TestCoordinators(root, 3)) {
            restartAllButTheLast(group, 3);
            Thread.sleep(TEMPTATION);
            assertTrue(group.findLeader().isPresent(), "no leader");
          }
        });
  }

  @Test
  void fourOfFiveGoOnAfterARestart() {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      restartAllButTheLast(group, 5);
      assertEquals(List.of("kept"), group.confirmed(0));
    }
  }

  @Test
  void aDecisionThatTheThirdHasSurvivesTwoRollbacks() throws IOException {
    assertEquals(List.of("early", "precious"), afterTwoRollbacks(true));
  }

  /** No log has it then. {@code WrongStartTest} shows that such coordinators serve nobody. */
  @Test
  void aDecisionSurvivesTheRollbackOfBothItsCopies() {
    ExpectedFailure.of(
        "bugs/every-copy-of-an-entry-rolled-back.md",
        "but was: <[early]>",
        () -> assertEquals(List.of("early", "precious"), afterTwoRollbacks(false)));
  }

  /** The leader and one follower share a host, and the third is slow to get the entry. */
  @Test
  void nothingIsCommittedOnOneHostWhileAnotherVotes() {
    try (TestCoordinators group = new TestCoordinators(root, 3, member -> "host" + member / 2)) {
      TestCoordinators.await(
          "a leader on the larger host",
          () -> {
            int leader = group.leader();
            if (leader == 2) {
              group.consensus(leader).replace(group.id(leader), group.id(3));
            }
            return leader != 2 && group.consensus(leader).voters().voting().size() == 3;
          });
      group.commit("early");
      group.passes = (to, request) -> to != 2 || !(request instanceof ConsensusRequest.Append);
      CompletableFuture<Void> load =
          group.consensus(group.leader()).propose("load".getBytes(UTF_8));
      assertFalse(TestCoordinators.succeeds(load.copy().orTimeout(1, TimeUnit.SECONDS)));

      group.stop(2);
      group.commit("degraded");
    }
  }

  @Test
  void theSmallerOfTwoHostsGoesOnAlone() {
    ExpectedFailure.of(
        "bugs/decision-on-one-host.md",
        "no leader",
        () -> {
          try (TestCoordinators group =
              new TestCoordinators(root, 3, member -> "host" + member / 2)) {
            List.of(0, 1).forEach(group::stop);
            Thread.sleep(TEMPTATION);
            assertTrue(
                TestCoordinators.succeeds(group.consensus(2).propose("load".getBytes(UTF_8))),
                "no leader");
          }
        });
  }

  /** It cannot tell the other's loss from a cut link. */
  @Test
  void theSmallerOfTwoHostsWaitsUntilItIsRecovered() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3, member -> "host" + member / 2)) {
      group.commit("kept");
      group.confirmed(2);
      // A survivor that led, or was elected between the two stops, would lead on for some seconds.
      int leader;
      for (int tries = 0; (leader = group.leader()) == 2; tries++) {
        assertTrue(tries < 60, "the survivor keeps the lead");
        group.consensus(2).handOver(group.id(0));
        Thread.sleep(Duration.ofSeconds(1));
      }
      List.of(1 - leader, leader).forEach(group::stop);
      assertGoesOnOnlyOnceRecovered(group, 2, 2);
    }
  }

  private static void assertGoesOnOnlyOnceRecovered(
      TestCoordinators group, int survivor, int... members) throws Exception {
    Thread.sleep(TEMPTATION);
    assertEquals(Optional.empty(), group.findLeader());
    assertFalse(
        TestCoordinators.succeeds(group.consensus(survivor).propose("lost".getBytes(UTF_8))));
    group.close();
    group.recover(survivor, members);
    group.commit("after");
    assertEquals(List.of("kept", "after"), group.confirmed(survivor));
  }

  private static void restartAllButTheLast(TestCoordinators group, int size) {
    group.commit("kept");
    group.close();
    IntStream.range(0, size - 1).forEach(group::start);
  }

  private List<String> afterTwoRollbacks(boolean thirdIsThere) throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("early");
      group.close();
      for (int member = 0; member < 3; member++) {
        TestFolders.copy(group.folder(member), root.resolve("old" + member));
        group.start(member);
      }
      group.awaitCaughtUp();
      if (!thirdIsThere) {
        group.stop(2);
      }
      group.commit("precious");
      group.confirmed(thirdIsThere ? 2 : 0);
      group.close();
      group.start(0, root.resolve("old0"));
      group.start(1, root.resolve("old1"));
      group.start(2);
      return group.confirmed(0);
    }
  }
}
