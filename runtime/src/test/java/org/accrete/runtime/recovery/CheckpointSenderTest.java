package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.runtime.recovery.CheckpointMessage.Missing;
import org.accrete.runtime.recovery.CheckpointMessage.StatusRequest;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

/** A checkpoint of one chunk has been sent, and its backup has said nothing for half a minute. */
class CheckpointSenderTest {
  private static final long SECOND = 1_000_000_000;
  private static final NodeId BACKUP = new NodeId("backup:1");
  private static final NodeId REPLACEMENT = new NodeId("backup:2");
  private static final NodeId COLD = new NodeId("cold:1");

  private final List<CheckpointMessage> sent = new ArrayList<>();
  private final List<CheckpointMessage> sentCold = new ArrayList<>();
  private final Partition partition;
  private final CheckpointSender checkpointSender;
  private long nowNanos;

  CheckpointSenderTest() {
    SymbolDictionary symbols = new SymbolDictionary();
    Store store =
        new Store(
            "set",
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.empty());
    FragmentedPlan empty =
        new FragmentedPlan(new StagePlan("empty", List.of(), List.of(store), List.of()));
    partition =
        new Partition(
            0,
            empty,
            Map.of(),
            new ScratchBuffers(new NativeMemory(), symbols, 16),
            new NativeMemory(),
            symbols);
    partition.drained(1);
    checkpointSender =
        new CheckpointSender(
            1,
            partition,
            1024,
            nowNanos,
            (to, message) -> (to.equals(COLD) ? sentCold : sent).add(message),
            (_, _, _) -> new CompletableFuture<>());
    checkpointSender.setBackups(1, List.of(BACKUP), false);
    pass(30);
  }

  @Test
  void aBackupThatWasOnlySlowGetsTheChunkOnce() {
    answerStatusRequests(1);
    int messages = sent.size();
    pass(30);

    assertEquals(1, sentOf(Chunk.class).size());
    assertEquals(messages, sent.size());
  }

  @Test
  void aLostChunkIsRepeatedOnceHoweverManyStatusRequestsHadQueuedUp() {
    answerStatusRequests(0);
    assertEquals(2, sentOf(Chunk.class).size());

    pass(3);
    answerStatusRequests(0);
    assertEquals(3, sentOf(Chunk.class).size());
  }

  @Test
  void firingWaitsForASlowBackupButNotForTheFirstCopyToItsReplacement() {
    assertTrue(checkpointSender.lags(nowNanos));
    checkpointSender.setBackups(2, List.of(REPLACEMENT), true);
    pass(30);
    assertFalse(checkpointSender.lags(nowNanos));

    confirmAndCheckpointAgain(REPLACEMENT);
    assertTrue(checkpointSender.lags(nowNanos));
  }

  @Test
  void aBackupHasCaughtUpWithAQuickFirstCheckpointButNotWithASlowOne() {
    assertEquals(Chunk.Effect.CATCHES_UP, lastChunk().effect());
    for (long row = 0; row < 1_000; row++) {
      partition.merge(0, new long[][] {{Long.reverse(row) + row}}, 1);
    }
    checkpointSender.setBackups(2, List.of(REPLACEMENT), true);
    for (pass(1); lastChunk().effect() == Chunk.Effect.NONE; pass(1)) {
      confirm(REPLACEMENT);
    }
    assertEquals(Chunk.Effect.COMPLETES_CHECKPOINT, lastChunk().effect());

    confirmAndCheckpointAgain(REPLACEMENT);
    assertEquals(Chunk.Effect.CATCHES_UP, lastChunk().effect());
  }

  @Test
  void withoutFullCheckpointsAStreamGoesOnButNoneBegins() {
    checkpointSender.skipFullCheckpoints();
    confirmAndCheckpointAgain(BACKUP);
    assertEquals(2, sentOf(Chunk.class).size());

    checkpointSender.setBackups(2, List.of(REPLACEMENT), true);
    pass(30);
    assertEquals(2, sentOf(Chunk.class).size());
  }

  @Test
  void aFurtherBackupWaitsUntilTheMainOneHasItsCheckpoint() {
    Chunk first = lastChunk();
    checkpointSender.setBackups(2, List.of(BACKUP, REPLACEMENT), true);
    pass(3);
    assertEquals(List.of(first), sentOf(Chunk.class));

    confirm(BACKUP);
    assertEquals(1, checkpointSender.confirmedCovers());
    pass(1);
    assertEquals(
        2,
        sentOf(Chunk.class).stream()
            .filter(chunk -> !chunk.stream().equals(first.stream()))
            .count());
  }

  @Test
  void noStreamIsBegunForAFurtherBackupUntilItIsAwaited() {
    Chunk first = lastChunk();
    checkpointSender.setFurtherBackupsAwaited(false);
    checkpointSender.setBackups(2, List.of(BACKUP, REPLACEMENT), true);
    confirmAndCheckpointAgain(BACKUP);
    assertEquals(first.stream(), lastChunk().stream());

    checkpointSender.setFurtherBackupsAwaited(true);
    confirmAndCheckpointAgain(BACKUP);
    assertNotEquals(first.stream(), lastChunk().stream());
  }

  @Test
  void firingDoesNotWaitForASilentFurtherBackupWhichIsStaleUntilItHasJoinedAgain() {
    confirm(BACKUP);
    checkpointSender.setBackups(1, List.of(BACKUP, REPLACEMENT), false);
    pass(1);
    Chunk whole = lastChunk();
    confirm(BACKUP);
    for (int second = 0; second < 15; second++) {
      pass(1);
      assertFalse(checkpointSender.lags(nowNanos));
    }
    pass(3);
    assertNotEquals(whole.stream(), lastChunk().stream());
    confirm(BACKUP);
    assertTrue(checkpointSender.hasStaleBackup());
    confirm(REPLACEMENT);
    assertFalse(checkpointSender.hasStaleBackup());
  }

  @Test
  void aFurtherBackupsRefusalLeavesTheMainOneItsStream() {
    confirm(BACKUP);
    checkpointSender.setBackups(1, List.of(BACKUP, REPLACEMENT), false);
    pass(1);
    Chunk whole = lastChunk();
    checkpointSender.receive(REPLACEMENT, new CheckpointMessage.Refused(whole.stream()), nowNanos);
    confirm(BACKUP);
    partition.drained(2);
    pass(5);
    assertEquals(whole.stream(), lastChunk().stream());
    assertEquals(1, lastChunk().number());
  }

  @Test
  void firingPausesOnceABackupHasRefusedForAMinute() {
    refuseFor(60);
    assertTrue(checkpointSender.lags(nowNanos), "firing goes on");

    pass(3);
    confirm(BACKUP);
    assertFalse(checkpointSender.lags(nowNanos));
  }

  @Test
  void firingDoesNotWaitForACheckpointThatWillNotBeTriedAgain() {
    refuseFor(60);
    checkpointSender.skipFullCheckpoints();

    assertFalse(checkpointSender.lags(nowNanos));
  }

  @Test
  void aPauseForRefusalsIsReportedAfterThreeMinutesInOneEpoch() {
    refuseFor(170);
    assertFalse(checkpointSender.lacksRoom());
    refuseFor(20);
    assertTrue(checkpointSender.lacksRoom());

    checkpointSender.setBackups(2, List.of(BACKUP), true);
    assertFalse(checkpointSender.lacksRoom());
    assertTrue(checkpointSender.lags(nowNanos));
  }

  @Test
  void oneRefusalBeforeAVerySlowCheckpointIsNoLackOfRoom() {
    refuseFor(1);
    pass(600);

    assertFalse(checkpointSender.lacksRoom());
  }

  @Test
  void aColdReplicaGetsCheckpointsOnlyAfterAWhileAndNoneAfterItRefuses() {
    checkpointSender.setColdReplicas(List.of(COLD), false, nowNanos);
    confirm(BACKUP);
    pass(33);
    assertEquals(List.of(), sentCold);
    pass(3);
    Chunk first = lastChunk();
    assertEquals(0, first.number());
    assertEquals(first.stream(), sentCold.getFirst().stream());

    checkpointSender.receive(COLD, new CheckpointMessage.Refused(first.stream()), nowNanos);
    sentCold.clear();
    confirmAndCheckpointAgain(BACKUP);
    assertEquals(first.stream(), lastChunk().stream());
    assertEquals(1, lastChunk().number());
    assertEquals(List.of(), sentCold);
  }

  @Test
  void aPartitionThatMayHaveGrownLargeBeginsNoStreamForAColdReplica() {
    confirm(BACKUP);
    pass(60);
    checkpointSender.setColdReplicas(List.of(COLD), false, nowNanos);
    pass(60);
    assertEquals(1, sentOf(Chunk.class).size());
    assertEquals(List.of(), sentCold);
  }

  private void refuseFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      checkpointSender.receive(
          BACKUP, new CheckpointMessage.Refused(lastChunk().stream()), nowNanos);
      pass(1);
    }
  }

  private Chunk lastChunk() {
    return sentOf(Chunk.class).getLast();
  }

  private void confirm(NodeId backup) {
    Chunk last = lastChunk();
    checkpointSender.receive(
        backup, new CheckpointMessage.Stored(last.stream(), last.number() + 1), nowNanos);
  }

  private void confirmAndCheckpointAgain(NodeId backup) {
    confirm(backup);
    partition.drained(partition.covers() + 1);
    pass(30);
  }

  private void answerStatusRequests(int stored) {
    for (StatusRequest request : sentOf(StatusRequest.class)) {
      checkpointSender.receive(BACKUP, new Missing(request.stream(), stored, request), nowNanos);
    }
  }

  private <T> List<T> sentOf(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += SECOND;
      checkpointSender.step(new ByteSink(), nowNanos);
    }
  }
}
