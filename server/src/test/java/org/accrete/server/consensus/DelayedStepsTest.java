package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.accrete.core.testing.MethodHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds each asynchronous step of real coordinators while their leader changes. The seed deals the
 * steps among the groups, and chooses each one's faults. The threads are real, so a seed fixes the
 * schedule and not every interleaving. {@code -Daccrete.seed=N} tries another.
 */
class DelayedStepsTest {
  private static final long SEED = Long.getLong("accrete.seed", 1);
  private static final List<Integer> GROUP_SIZES = List.of(3, 3, 3, 5);

  /**
   * Where a thread takes work over from another, and where it acts on what it checked earlier. A
   * step that is never reached fails the test, so the list cannot outlive a release of Ratis.
   */
  private static final List<String> STEPS =
      List.of(
          // The leader takes a proposal, writes it, sends it and commits it.
          "RaftServerImpl.lambda$executeSubmitClientRequestAsync",
          "RaftServerImpl.appendTransaction",
          "ServerState.appendLog",
          "SegmentedRaftLogWorker$WriteLog.execute",
          "SegmentedRaftLogWorker.updateFlushedIndexIncreasingly",
          "LogAppenderBase.newAppendEntriesRequest",
          "LinkRpc.appendEntries",
          "LogAppenderDefault.handleReply",
          "LeaderStateImpl.updateCommit",
          "ServerState.updateCommitIndex",
          "RatisStateMachine.applyTransaction",
          "RaftServerImpl.lambda$replyPendingRequest",
          // A follower takes entries.
          "RpcChannel.lambda$receive",
          "ConfigurationGuard.write",
          "ServerState.updateConfiguration",
          "ServerImplUtils$NavigableIndices.append",
          "RaftServerImpl.appendLog",
          "RaftServerImpl.lambda$appendLog",
          "SegmentedRaftLog.appendImpl",
          "RaftServerImpl.lambda$appendEntriesAsync",
          "ServerImplUtils$NavigableIndices.removeExisting",
          "SegmentedRaftLogWorker$TruncateLog.execute",
          "SegmentedRaftLogWorker$FinalizeLogSegment.execute",
          "SegmentedRaftLogWorker$StartLogSegment.execute",
          // An election, and the end of a term.
          "ElectionMonitor.lambda$ask",
          "RatisServer.standForElection",
          "FollowerState.run",
          "LeaderElection.run",
          "ServerState.initElection",
          "ServerState.persistMetadata",
          "LeaderElection.lambda$submitRequests",
          "Voter.vote",
          "RaftServerImpl.changeToFollower",
          "VoteCollector.read",
          "LeaderElection$ServerInterface$1.changeToLeader",
          "RaftServerImpl.changeToLeader",
          "LeaderStateImpl$EventProcessor.run",
          "LogAppenderDaemon.run",
          "RatisServer.learnTerm",
          "LeaderStateImpl.stop",
          // A linearizable read.
          "TermCheck.lambda$begin",
          "LeaderStateImpl.getReadIndex",
          "LinkRpc.lambda$readIndexAsync",
          "RaftServerImpl.lambda$readAsync",
          // A snapshot is taken, and sent to a follower that was away.
          "RatisStateMachine.takeSnapshot",
          "SegmentedRaftLogWorker$PurgeLog.execute",
          "ConfigurationGuard.install",
          "ServerState.reloadStateMachine",
          "StateMachineUpdater.reload");

  /**
   * The groups mostly wait, so they run at once. Each has a copy of the code, and its own hooks.
   */
  @Test
  @Timeout(600)
  void noDelayLosesAnAcknowledgedEntry(@TempDir Path root) throws InterruptedException {
    List<String> dealt = new ArrayList<>(STEPS);
    Collections.shuffle(dealt, new Random(SEED));
    int count = GROUP_SIZES.size();
    List<Callable<Boolean>> groups = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<String> share = dealt.subList(dealt.size() * i / count, dealt.size() * (i + 1) / count);
      Object[] arguments = {root.resolve("group" + i), GROUP_SIZES.get(i), SEED, share};
      groups.add(() -> {
        MethodHook.run(DelayedElections.class, HeldStep.CLASSES, arguments);
        return true;
      });
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      assertAll("seed " + SEED, threads.invokeAll(groups).stream().map(group -> group::get));
    }
  }
}
