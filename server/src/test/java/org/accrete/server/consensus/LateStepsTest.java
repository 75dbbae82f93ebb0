package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.testing.MethodHook;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator, whose peers are played by the test, and one of whose threads is late. */
class LateStepsTest {
  @ParameterizedTest
  @ValueSource(
      classes = {
        NoAcknowledgementAfterAVote.class,
        NoAcknowledgementDuringAVote.class,
        NoCommitOfAnEntryThatIsBeingReplaced.class,
        NoElectionWhileEntriesAreLate.class,
        NoLeadInAnothersTerm.class,
        NoEntryInATermThatALateElectionBegan.class
      })
  void holds(Class<? extends Callable<?>> scenario, @TempDir Path root) throws Exception {
    MethodHook.run(scenario, HeldStep.CLASSES, root);
  }

  private static final String APPENDING = "RaftServerImpl.lambda$appendLog";

  /** Long enough for what waits for nothing. A scenario passes however late that is. */
  private static final Duration TEMPTATION = Duration.ofSeconds(1);

  private static final HeartbeatSettings NO_TIMEOUTS =
      HeartbeatSettings.DEFAULT.forCluster(3, TimeUnit.HOURS.toNanos(1));

  public record NoAcknowledgementAfterAVote(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (TestFollower follower = new TestFollower(root, NO_TIMEOUTS);
          HeldStep append = new HeldStep(APPENDING)) {
        CompletableFuture<Boolean> acknowledged =
            follower.append(1, at(1, 0), "promised", at(1, 1));
        append.awaitReached();
        assertTrue(follower.vote(2, at(1, 0)).join());
        append.release();
        assertFalse(acknowledged.join());
      }
      return true;
    }
  }

  /** The vote has compared the logs, and has yet to raise the term. */
  public record NoAcknowledgementDuringAVote(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (TestFollower follower = new TestFollower(root, NO_TIMEOUTS);
          HeldStep append = new HeldStep(APPENDING)) {
        CompletableFuture<Boolean> acknowledged =
            follower.append(1, at(1, 0), "promised", at(1, 1));
        append.awaitReached();
        CompletableFuture<Boolean> granted;
        try (HeldStep vote = new HeldStep("RaftServerImpl.changeToFollower")) {
          granted = follower.vote(2, at(1, 0));
          vote.awaitReached();
          append.release();
          DelayedElections.within(TEMPTATION, acknowledged::isDone);
        }
        assertEquals(List.of(true, false), List.of(granted.join(), acknowledged.join()));
      }
      return true;
    }
  }

  /** The leader of term 3 has the entry of term 2 that is late, and has committed it. */
  public record NoCommitOfAnEntryThatIsBeingReplaced(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (TestFollower follower = new TestFollower(root, NO_TIMEOUTS)) {
        assertTrue(follower.append(1, at(1, 0), "abandoned", at(1, 1)).join());
        try (HeldStep append = new HeldStep(APPENDING)) {
          CompletableFuture<Boolean> late = follower.append(2, at(1, 0), "committed", at(2, 1));
          append.awaitReached();
          assertTrue(follower.heartbeat(3, at(2, 1), 1).join());
          assertEquals(-1, follower.server.committedIndex());
          append.release();
          late.join();
        }
        assertTrue(follower.heartbeat(3, at(2, 1), 1).join());
        TestCoordinators.await("an entry", () -> !follower.entries.applied.isEmpty());
        assertEquals(List.of("committed"), follower.entries.applied);
      }
      return true;
    }
  }

  /** The late entry would replace the new leader's first. */
  public record NoElectionWhileEntriesAreLate(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (TestFollower follower = new TestFollower(root, NO_TIMEOUTS);
          HeldStep append = new HeldStep(APPENDING)) {
        CompletableFuture<Boolean> late = follower.append(1, at(1, 0), "late", at(1, 1));
        append.awaitReached();
        assertFalse(follower.server.standForElection());
        assertTrue(follower.takeOver(at(1, 0)));
        DelayedElections.within(TEMPTATION, follower.server::leads);
        assertFalse(follower.server.leads());
        append.release();
        late.join();
      }
      return true;
    }
  }

  /**
   * It wins term 2, votes for another in term 3, and is a candidate again when it takes the lead.
   */
  public record NoLeadInAnothersTerm(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (HeldStep won = new HeldStep("LeaderElection$ServerInterface$1.changeToLeader");
          TestFollower follower = new TestFollower(root, HeartbeatSettings.DEFAULT)) {
        won.awaitReached();
        try (HeldStep next = new HeldStep("LeaderElection.run")) {
          long term = follower.server.term() + 1;
          CompletableFuture<Boolean> afterTheElection = follower.vote(term, at(1, 0));
          next.awaitReached();
          won.release();
          afterTheElection.join();
          assertEquals(at(1, 0), follower.server.lastEntry());
          assertThrows(IOException.class, follower.server::mustBeAlive);
        }
      }
      return true;
    }
  }

  /** An election that has been called off raises the term, after another has made it leader. */
  public record NoEntryInATermThatALateElectionBegan(Path root) implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      try (HeldStep preVote = new HeldStep("LeaderElection.submitRequestAndWaitResult");
          TestFollower follower = new TestFollower(root, HeartbeatSettings.DEFAULT)) {
        preVote.awaitReached();
        try (HeldStep election = new HeldStep("ServerState.initElection")) {
          preVote.release();
          election.awaitReached();
          CompletableFuture<Boolean> afterTheElection = follower.heartbeat(1, at(1, 0), -1);
          TestCoordinators.await("a leader", () -> follower.server.leader().isPresent());
          follower.server.standForElection();
          TestCoordinators.await("the lead", follower.server::leads);
          long won = follower.server.term();
          election.release();
          afterTheElection.join();
          var _ = follower.server.client().append(RatisStateMachine.change("x".getBytes(UTF_8)));
          assertNotEquals(won + 1, follower.server.lastEntry().getTerm());
        }
      }
      return true;
    }
  }

  private static TermIndex at(long term, long index) {
    return TermIndex.valueOf(term, index);
  }
}
