package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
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

/** The number of coordinators changes. Mostly 0 and 1 begin, and then gain 2. */
@Execution(ExecutionMode.CONCURRENT)
class GrowthTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @Test
  void theLogOutlivesAFounderWhichReturnsEmpty() throws IOException {
    try (TestCoordinators group = founded()) {
      grow(group);
      group.stop(0);
      group.commit("without");
      assertEquals(List.of("early", "grown", "without"), group.confirmed(1));

      FileUtils.deleteFully(group.folder(0));
      group.start(0);
      assertEquals(List.of("early", "grown", "without"), group.confirmed(0));
    }
  }

  /** The other may be a backup, even from before the cluster grew and left them both behind. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneOfTwoThatHasLostItsLogElectsNobody(boolean remembersJoining) throws Exception {
    try (TestCoordinators group = founded()) {
      group.close();
      group.wipe(1);
      if (remembersJoining) {
        group.identity(1).record(new LastSeen(new HistoryPosition(1, 1, 50), List.of()));
      }
      List.of(0, 1).forEach(group::start);
      TestCoordinators.await(
          "the advice", () -> group.consensus(0).obstacle().orElse("").contains("accrete recover"));
      Thread.sleep(Duration.ofSeconds(5));
      assertEquals(Optional.empty(), group.findLeader());
    }
  }

  @Test
  void aFounderOnADiskFromBeforeTheThirdCatchesUp() throws IOException {
    try (TestCoordinators group = founded()) {
      group.stop(0);
      Path old = root.resolve("old");
      try (Stream<Path> files = Files.walk(group.folder(0))) {
        for (Path file : files.toList()) {
          Files.copy(file, old.resolve(group.folder(0).relativize(file)));
        }
      }
      group.start(0);
      grow(group);
      group.stop(0);
      group.commit("without");

      group.start(0, old);
      assertEquals(List.of("early", "grown", "without"), group.confirmed(0));
    }
  }

  /** The first message that is lost holds the joint configuration, or the new one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allCrashWhileTheThirdIsAdded(boolean joint) {
    try (TestCoordinators group = founded()) {
      AtomicBoolean reached = new AtomicBoolean();
      group.passes =
          (_, request) -> {
            if (namesThreeCoordinators(request, joint)) {
              reached.set(true);
            }
            return !reached.get();
          };
      group.start(2);
      TestCoordinators.await(
          "the change",
          () -> {
            group.findLeader().ifPresent(leader -> group.consensus(leader).add(group.id(2)));
            return reached.get();
          });

      group.close();
      group.passes = (_, _) -> true;
      List.of(0, 1, 2).forEach(group::start);
      group.commit("after");
      assertEquals(List.of("early", "after"), group.confirmed(group.leader()));
    }
  }

  /** Until then a successor of the leader would still need a majority of the old group. */
  @Test
  void aChangeIsNotReportedBeforeItsLastEntryIsCommitted() {
    try (TestCoordinators group = founded()) {
      AtomicReference<List<NodeId>> reported = new AtomicReference<>();
      group.passes =
          (_, request) -> {
            if (namesThreeCoordinators(request, false)) {
              group
                  .findLeader()
                  .ifPresent(leader ->
                      reported.compareAndSet(null, group.consensus(leader).voters().members()));
              return false;
            }
            return reported.get() == null;
          };
      group.start(2);
      TestCoordinators.await(
          "the change",
          () -> {
            group.consensus(group.leader()).add(group.id(2));
            return reported.get() != null;
          });
      assertEquals(Set.of(group.id(0), group.id(1)), Set.copyOf(reported.get()));
    }
  }

  @Test
  void oneGrowsToFiveAndShrinksToThreeOfWhichItIsNone() {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      group.commit("early");
      IntStream.range(1, 5).forEach(group::add);
      List.of(0, 1).forEach(group::stop);
      for (int lost : List.of(0, 1)) {
        TestCoordinators.await(
            "a removal",
            () -> {
              RaftConsensus leader = group.consensus(group.leader());
              leader.remove(group.id(lost));
              return !leader.voters().members().contains(group.id(lost));
            });
      }
      group.stop(2);
      group.commit("late");
      assertEquals(List.of("early", "late"), group.confirmed(4));
    }
  }

  /** The others have since been replaced, and reinstalled as workers. */
  @Test
  void aBackupOfTheFirstLogWinsNoVoteOfNodesThatKnowBetter() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.close();
      for (int member = 0; member < 3; member++) {
        group.wipe(member);
      }
      group.identity(1).record(new LastSeen(new HistoryPosition(1, 1, 50), List.of()));
      group.recover(0, 0, 1, 2);
      Thread.sleep(Duration.ofSeconds(5));
      assertEquals(Optional.empty(), group.findLeader());
    }
  }

  private TestCoordinators founded() {
    TestCoordinators group = new TestCoordinators(root, 2);
    group.commit("early");
    IntStream.range(0, 3).forEach(member -> group.identity(member).record(LastSeen.only(1)));
    return group;
  }

  private static void grow(TestCoordinators group) {
    group.add(2);
    group.commit("grown");
  }

  private static boolean namesThreeCoordinators(ConsensusRequest request, boolean joint) {
    try {
      return request instanceof ConsensusRequest.Append(byte[] message)
          && AppendEntriesRequestProto.parseFrom(message).getEntriesList().stream()
              .map(entry -> entry.getConfigurationEntry())
              .anyMatch(
                  each -> each.getPeersCount() == 3 && (each.getOldPeersCount() > 0) == joint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
