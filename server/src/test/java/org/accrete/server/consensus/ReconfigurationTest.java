package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.accrete.server.TestFolders;
import org.accrete.server.process.Logs;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators 0 to 2 are replaced by the nodes from 3 on, whose seeds are still 0 to 2. */
@Execution(ExecutionMode.CONCURRENT)
class ReconfigurationTest {
  /** Long enough for several elections, were any possible. */
  private static final Duration TEMPTATION = Duration.ofSeconds(5);

  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @Test
  void theSuccessorsRestartTogetherEvenWithOneDiskLost() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      replaceAll(group);
      List.of(3, 4, 5).forEach(group::stop);
      FileUtils.deleteFully(group.folder(4));
      List.of(3, 4, 5).forEach(group::start);
      assertEquals(List.of("0", "1", "2"), group.confirmed(4));
    }
  }

  /** Its log names neither of the others, so Ratis alone would let it vote for neither. */
  @Test
  void oneThatWasRolledBackToBeforeTheReplacementsDoesNotBlockARestart() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("early");
      group.stop(0);
      Path old = root.resolve("old");
      try (Stream<Path> files = Files.walk(group.folder(0))) {
        for (Path file : files.toList()) {
          Files.copy(file, old.resolve(group.folder(0).relativize(file)));
        }
      }
      group.start(0);
      group.awaitCaughtUp();
      replace(group, 1, 3);
      replace(group, 2, 4);
      List.of(0, 3, 4).forEach(group::stop);
      group.start(0, old);
      List.of(3, 4).forEach(group::start);
      assertEquals(List.of("early", "1", "2"), group.confirmed(0));
    }
  }

  /** One request both cuts its log and tells it of the change. */
  @Test
  void aDeposedLeaderLearnsOfAReplacementAsItsLastEntryIsOverwritten() {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      group.commit("before");
      int deposed = group.leader();
      group.cutOff(deposed);
      var _ = group.consensus(deposed).propose("lost".getBytes(UTF_8));
      group.commit("after");
      int lost = (deposed + 1) % 5;
      replace(group, lost, 5);
      group.heal();

      assertEquals(List.of("before", "after", Integer.toString(lost)), group.confirmed(deposed));
      TestCoordinators.await(
          "the new coordinators",
          () -> group.consensus(deposed).voters().members().contains(group.id(5)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotThatComesLateUndoesNoReplacement(boolean senderIsDeposed) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int behind = (group.leader() + 1) % 3;
      group.cutOff(behind);
      group.outrunTheLog("x");
      int sender = group.leader();
      CompletableFuture<Void> late = new CompletableFuture<>();
      AtomicBoolean held = new AtomicBoolean();
      group.detour =
          (_, request) ->
              request instanceof ConsensusRequest.Install && !held.getAndSet(true)
                  ? late.thenApply(_ -> request)
                  : CompletableFuture.completedFuture(request);
      group.heal();
      TestCoordinators.await("a snapshot", held::get);
      group.confirmed(behind);
      replace(group, senderIsDeposed ? sender : 3 - sender - behind, 3);
      BooleanSupplier knows =
          () -> group.consensus(behind).voters().members().contains(group.id(3));
      TestCoordinators.await("the new coordinators", knows);
      Thread.sleep(Duration.ofSeconds(1)); // It refuses snapshots just after it has loaded one.

      late.complete(null);
      Thread.sleep(TEMPTATION);
      assertTrue(knows.getAsBoolean());
    }
  }

  /** The follower has the entries after the snapshot, but does not know that they are committed. */
  @Test
  void norDoesASecondCopyOfTheLatestSnapshot() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      int behind = (group.leader() + 1) % 5;
      group.cutOff(behind);
      group.outrunTheLog("x");
      Thread.sleep(TEMPTATION); // Until the leader has taken its last snapshot.
      CompletableFuture<Void> late = new CompletableFuture<>();
      AtomicBoolean held = new AtomicBoolean();
      group.detour =
          (to, request) ->
              switch (request) {
                case ConsensusRequest.Install _ when to == behind && !held.getAndSet(true) ->
                    late.thenApply(_ -> request);
                case ConsensusRequest.Append append when to == behind -> withoutCommit(append);
                default -> CompletableFuture.completedFuture(request);
              };
      group.heal();
      TestCoordinators.await("a snapshot", () -> !group.entries(behind).isEmpty());
      replace(group, (behind + 1) % 5, 5);
      BooleanSupplier knows =
          () -> group.consensus(behind).voters().members().contains(group.id(5));
      TestCoordinators.await("the new coordinators", knows);
      Thread.sleep(Duration.ofSeconds(1)); // It refuses snapshots just after it has loaded one.

      late.complete(null);
      Thread.sleep(TEMPTATION);
      assertTrue(knows.getAsBoolean());
    }
  }

  /** The leader's latest list of coordinators is in an entry that has yet to arrive. */
  @Test
  void theEntriesAfterASnapshotUndoNoReplacement() {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      int behind = (group.leader() + 1) % 5;
      group.cutOff(behind);
      replace(group, (behind + 1) % 5, 5);
      group.outrunTheLog("x");
      replace(group, (behind + 2) % 5, 6);
      Set<Long> afterSnapshot = ConcurrentHashMap.newKeySet();
      LongPredicate upToTheFirst =
          index -> {
            if (index >= RatisSettings.ENTRIES_PER_SNAPSHOT) {
              afterSnapshot.add(index);
            }
            return index < RatisSettings.ENTRIES_PER_SNAPSHOT || afterSnapshot.size() < 2;
          };
      group.detour =
          (to, request) ->
              to == behind && request instanceof ConsensusRequest.Append append
                  ? firstEntryOnly(append, upToTheFirst)
                  : CompletableFuture.completedFuture(request);
      group.reconnect(behind);
      TestCoordinators.await(
          "a snapshot, and an entry",
          () -> {
            group.commit("more");
            return afterSnapshot.size() > 1
                && group.entries(behind).size() >= RatisSettings.ENTRIES_PER_SNAPSHOT / 4;
          });
      assertTrue(group.consensus(behind).voters().members().contains(group.id(5)));
    }
  }

  /** Ratis writes the list only after the snapshot. A failure there leaves what a crash would. */
  @Test
  void aSnapshotIsNeverKeptWithoutItsCoordinators() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      int behind = (group.leader() + 1) % 5;
      group.commit("early");
      group.confirmed(behind);
      group.cutOff(behind);
      replace(group, (behind + 1) % 5, 5);
      // A new term closes the segment, so that a snapshot of only one chunk can take its place.
      group.stop(group.leader());
      group.commit("new term");
      group.commitAll(Collections.nCopies(3 * RatisSettings.ENTRIES_PER_SNAPSHOT, "x".repeat(10)));
      Path list = new LogFolder(group.folder(behind)).configurationFile();
      Path obstacle = Files.createDirectories(Path.of(list + ".tmp", "obstacle"));
      group.heal();
      group.confirmed(behind);

      group.cutOff(behind);
      group.stop(behind);
      FileUtils.deleteFully(obstacle.getParent());
      group.start(behind);
      RaftConsensus restarted = group.consensus(behind);
      TestCoordinators.await("its log", () -> !restarted.voters().members().isEmpty());
      assertTrue(restarted.voters().members().contains(group.id(5)));
    }
  }

  /** Ratis closes its log a moment before the node notices. */
  @Test
  void aReadOnACoordinatorThatIsBeingDismissedFailsWithoutThrowing() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int leaving = (group.leader() + 1) % 3;
      RaftConsensus drained = group.consensus(leaving);
      group.start(3);
      group.replace(leaving, 3);
      TestCoordinators.await(
          "a dismissal",
          () -> {
            var _ = drained.confirm();
            // It never asks a leader that it does not know, and so is not dismissed.
            return !drained.caughtUp() || group.consensus(3).leadingTerm().isPresent();
          });
    }
  }

  @Test
  void aFounderThatLostItsDiskVotesForCoordinatorsThatItNeverKnew() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      replace(group, 1, 3);
      replace(group, 2, 4);
      List.of(0, 3, 4).forEach(group::stop);
      FileUtils.deleteFully(group.folder(0));
      List.of(0, 3, 4).forEach(group::start);
      assertEquals(List.of("1", "2"), group.confirmed(0));
    }
  }

  @Test
  void theFoundersCannotMakeASecondHistoryWhenTheyReturn() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      replaceAll(group);
      List.of(3, 4, 5).forEach(group::cutOff);
      List.of(0, 1, 2).forEach(group::start);
      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());
      group.heal();
      group.commit("after");
      assertEquals(List.of("0", "1", "2", "after"), group.confirmed(3));
    }
  }

  @Test
  void foundersOnEmptyDisksElectNobodyAndLaterFollowTheCluster() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      replace(group, 1, 3);
      replace(group, 2, 4);
      List.of(3, 4).forEach(member -> group.identity(member).record(LastSeen.only(1)));
      group.stop(0);
      List.of(3, 4).forEach(group::cutOff);
      for (int founder = 0; founder < 3; founder++) {
        FileUtils.deleteFully(group.folder(founder));
        group.start(founder);
      }
      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());
      group.heal();
      TestCoordinators.await("the right log", () -> !group.entries(0).isEmpty());
      assertEquals(List.of("1", "2"), group.confirmed(0));
    }
  }

  @Test
  void aSuccessorCatchesUpFromASnapshotAndOneThatWasReplacedCanServeAgain() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      for (int entry = 0; entry < 2 * RatisSettings.ENTRIES_PER_SNAPSHOT; entry++) {
        group.commit("x");
      }
      replace(group, 0, 3);
      replace(group, 1, 0);
      group.stop(2);
      group.commit("after");
      assertEquals(List.of("x", "0", "1", "after"), group.confirmed(0));
    }
  }

  @Test
  void aSuccessorThatNeverAnswersLeavesTheGroupAsItWas() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int lost = (group.leader() + 1) % 3;
      assertTrue(group.consensus(group.leader()).replace(group.id(lost), group.id(6)));
      replace(group, lost, 3);
    }
  }

  @Test
  void aLongerLogOfAnotherClusterOverwritesNothing() throws Exception {
    Path foreign;
    try (TestCoordinators other = new TestCoordinators(root.resolve("other"), 3)) {
      List.of("a", "b", "c").forEach(other::commit);
      other.stop(other.leader());
      other.commit("foreign");
      foreign = other.folder(other.leader());
    }
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("ours");
      List.of(0, 1, 2).forEach(group::stop);
      List.of(0, 1, 2)
          .forEach(member -> group.identity(member).record(LastSeen.only(member == 0 ? 2 : 1)));
      group.start(0, foreign);
      List.of(1, 2).forEach(group::start);
      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());
      assertTrue(group.consensus(1).obstacle().orElseThrow().contains("refuse each other"));

      group.stop(0);
      group.identity(0).record(LastSeen.only(1));
      group.start(0);
      assertEquals(List.of("ours"), group.confirmed(0));
    }
  }

  @Test
  void aLeaderThatIsToLeaveHandsOverFirst() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("before");
      int leaving = group.leader();
      group.start(3);
      group.replace(leaving, 3);
      group.stop(leaving);
      group.stop((leaving + 1) % 3);
      group.commit("after");
      assertEquals(List.of("before", "after"), group.confirmed(3));
    }
  }

  /** Only a leader that it asks for a vote tells it to stop, and it may not know the leader. */
  @Test
  void aCoordinatorThatIsDrainedClosesItsLog() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int leaving = (group.leader() + 1) % 3;
      HistoryPosition position = LastSeen.only(1).position();
      List<NodeId> founders = group.consensus(leaving).voters().members();
      group.stop(leaving);
      group.identity(leaving).record(new LastSeen(position, founders));
      group.start(leaving);
      group.awaitCaughtUp();
      RaftConsensus drained = group.consensus(leaving);
      group.start(3);
      group.replace(leaving, 3);
      group.passes = (_, request) -> !(request instanceof ConsensusRequest.Vote);
      group.identity(leaving).record(new LastSeen(position, group.consensus(3).voters().members()));
      TestCoordinators.await(
          "a rest",
          () -> {
            drained.standBy();
            return drained.voters().members().isEmpty();
          });
    }
  }

  /** As when it restarts under its host name, and its IP address still leads to it. */
  @Test
  void aRenamedCoordinatorReplacesItsFormerName() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.stop(2);
      group.aliases.put(2, 3);
      // The cluster is busy, so entries are sent to the old name while the successor is reset.
      group.detour =
          (_, request) ->
              request instanceof ConsensusRequest.DropLog
                  ? CompletableFuture.runAsync(() -> group.commit("kept"))
                      .thenApplyAsync(
                          _ -> request,
                          CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS))
                  : CompletableFuture.completedFuture(request);
      group.start(3, group.folder(2));
      TestCoordinators.await("its log", () -> !group.consensus(3).voters().members().isEmpty());
      group.replace(2, 3);
      assertEquals(List.of("kept"), group.confirmed(3));
    }
  }

  @Test
  void coordinatorsAtNewAddressesSayWhatToDo() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.close();
      IntStream.range(0, 3).forEach(member -> group.start(member + 3, group.folder(member)));
      TestCoordinators.await(
          "a reason", () -> group.consensus(3).obstacle().orElse("").contains("New addresses"));
      group.close();
      IntStream.range(0, 3).forEach(group::start);
      assertEquals(List.of("kept"), group.confirmed(0));
    }
  }

  @Test
  void aSuccessorDropsItsLogOfAHistoryThatWasGivenUp() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("first");
      backUp(group, 3);
      replace(group, 2, 3);
      List.of("abandoned", "abandoned too").forEach(group::commit);
      group.confirmed(3);
      group.close();
      group.start(3);
      restore(group, 3);
      List.of("a", "b", "c", "d", "e", "f").forEach(group::commit);

      group.stop(1);
      group.replace(1, 3);
      assertEquals(List.of("first", "a", "b", "c", "d", "e", "f"), group.confirmed(3));
    }
  }

  @Test
  void aCoordinatorWithALogOfAHistoryThatWasGivenUpIsRefused() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 5)) {
      group.commit("first");
      backUp(group, 5);
      List.of("abandoned", "abandoned too").forEach(group::commit);
      group.confirmed(4);
      group.close();
      restore(group, 4);
      List.of("a", "b", "c").forEach(group::commit);

      group.start(4);
      RaftConsensus returned = group.consensus(4);
      TestCoordinators.await(
          "an outcome",
          () ->
              returned.caughtUp()
                  || group.consensus(0).obstacle().orElse("").contains("different decisions"));
      Thread.sleep(TEMPTATION);
      assertFalse(returned.caughtUp());
      assertEquals(List.of("first", "a", "b", "c"), group.confirmed(0));
    }
  }

  /** Ratis may send any part of what is due. The request is lost unless that entry is wanted. */
  private static CompletableFuture<ConsensusRequest> firstEntryOnly(
      ConsensusRequest.Append append, LongPredicate wanted) {
    try {
      AppendEntriesRequestProto whole = AppendEntriesRequestProto.parseFrom(append.message());
      if (whole.getEntriesCount() == 0) {
        return CompletableFuture.completedFuture(append);
      }
      byte[] part =
          whole.toBuilder().clearEntries().addEntries(whole.getEntries(0)).build().toByteArray();
      return wanted.test(whole.getEntries(0).getIndex())
          ? CompletableFuture.completedFuture(new ConsensusRequest.Append(part))
          : new CompletableFuture<>();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<ConsensusRequest> withoutCommit(ConsensusRequest.Append append) {
    try {
      AppendEntriesRequestProto whole = AppendEntriesRequestProto.parseFrom(append.message());
      return CompletableFuture.completedFuture(
          new ConsensusRequest.Append(whole.toBuilder().clearLeaderCommit().build().toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void backUp(TestCoordinators group, int members) throws IOException {
    group.close();
    for (int member = 0; member < members; member++) {
      TestFolders.copy(group.folder(member), root.resolve("backup" + member));
      group.start(member);
    }
    group.awaitCaughtUp();
  }

  private void restore(TestCoordinators group, int members) {
    for (int member = 0; member < members; member++) {
      group.start(member, root.resolve("backup" + member));
    }
    TestCoordinators.await(
        "catching up",
        () -> IntStream.range(0, members).allMatch(member -> group.consensus(member).caughtUp()));
  }

  private static void replaceAll(TestCoordinators group) {
    for (int founder = 0; founder < 3; founder++) {
      replace(group, founder, founder + 3);
    }
  }

  private static void replace(TestCoordinators group, int lost, int successor) {
    group.stop(lost);
    group.commit(Integer.toString(lost));
    group.start(successor);
    group.replace(lost, successor);
  }
}
