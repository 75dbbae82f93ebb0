package org.accrete.engine.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.NativeMemory;
import org.accrete.base.world.NodeId;
import org.accrete.engine.checkpoint.CheckpointMessage.Missing;
import org.accrete.engine.checkpoint.CheckpointMessage.Piece;
import org.accrete.engine.checkpoint.CheckpointMessage.Reminder;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.store.Scratch;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Store;
import org.junit.jupiter.api.Test;

/** A cut of one piece has been sent, and its follower has said nothing for half a minute. */
class StreamerTest {
  private static final long SECOND = 1_000_000_000;
  private static final NodeId FOLLOWER = new NodeId("follower:1");
  private static final NodeId REPLACEMENT = new NodeId("follower:2");

  private final List<CheckpointMessage> sent = new ArrayList<>();
  private final Partition partition;
  private final Streamer streamer;
  private long nowNanos;

  StreamerTest() {
    Symbols symbols = new Symbols();
    Store store =
        new Store(
            "set",
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.empty());
    Blueprint empty = new Blueprint(new StagePlan("empty", List.of(), List.of(store), List.of()));
    partition =
        new Partition(
            0,
            empty,
            Map.of(),
            new Scratch(new NativeMemory(), symbols, 16),
            new NativeMemory(),
            symbols);
    partition.drained(1);
    streamer = new Streamer(1, partition, 1024, nowNanos, (_, message) -> sent.add(message));
    streamer.follow(1, List.of(FOLLOWER), false);
    pass(30);
  }

  @Test
  void aFollowerThatWasOnlySlowGetsThePieceOnce() {
    answerReminders(1);
    int messages = sent.size();
    pass(30);

    assertEquals(1, sentOf(Piece.class).size());
    assertEquals(messages, sent.size());
  }

  @Test
  void aLostPieceIsRepeatedOnceHoweverManyRemindersHadQueuedUp() {
    answerReminders(0);
    assertEquals(2, sentOf(Piece.class).size());

    pass(3);
    answerReminders(0);
    assertEquals(3, sentOf(Piece.class).size());
  }

  @Test
  void firingWaitsForASlowBackupButNotForTheFirstCopyToItsReplacement() {
    assertTrue(streamer.lags(nowNanos));
    streamer.follow(2, List.of(REPLACEMENT), true);
    pass(30);
    assertFalse(streamer.lags(nowNanos));

    confirmAndCutAgain(REPLACEMENT);
    assertTrue(streamer.lags(nowNanos));
  }

  @Test
  void aFollowerHasCaughtUpWithAQuickFirstCutButNotWithASlowOne() {
    assertEquals(Piece.Effect.CATCHES_UP, lastPiece().effect());
    for (long row = 0; row < 1_000; row++) {
      partition.merge(0, new long[][] {{Long.reverse(row) + row}}, 1);
    }
    streamer.follow(2, List.of(REPLACEMENT), true);
    for (pass(1); lastPiece().effect() == Piece.Effect.NONE; pass(1)) {
      confirm(REPLACEMENT);
    }
    assertEquals(Piece.Effect.CLOSES_CUT, lastPiece().effect());

    confirmAndCutAgain(REPLACEMENT);
    assertEquals(Piece.Effect.CATCHES_UP, lastPiece().effect());
  }

  @Test
  void withoutWholeCopiesAStreamGoesOnButNoneBegins() {
    streamer.forgoWholeCopies();
    confirmAndCutAgain(FOLLOWER);
    assertEquals(2, sentOf(Piece.class).size());

    streamer.follow(2, List.of(REPLACEMENT), true);
    pass(30);
    assertEquals(2, sentOf(Piece.class).size());
  }

  private Piece lastPiece() {
    return sentOf(Piece.class).getLast();
  }

  private void confirm(NodeId follower) {
    Piece last = lastPiece();
    streamer.receive(
        follower, new CheckpointMessage.Stored(last.stream(), last.number() + 1), nowNanos);
  }

  private void confirmAndCutAgain(NodeId follower) {
    confirm(follower);
    partition.drained(partition.covers() + 1);
    pass(30);
  }

  private void answerReminders(int stored) {
    for (Reminder reminder : sentOf(Reminder.class)) {
      streamer.receive(FOLLOWER, new Missing(reminder.stream(), stored, reminder), nowNanos);
    }
  }

  private <T> List<T> sentOf(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += SECOND;
      streamer.step(new ByteSink(), nowNanos);
    }
  }
}
