package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.server.TestFolders;
import org.accrete.server.process.Logs;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A coordinator comes back with a disk that has forgotten what it acknowledged. */
@Execution(ExecutionMode.CONCURRENT)
class BadDiskTest {
  /** Long enough for several elections, were any possible. */
  private static final Duration TEMPTATION = Duration.ofSeconds(3);

  enum Fate {
    EMPTIED,
    ROLLED_BACK,
    GARBLED
  }

  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  /** Plain Raft loses the entry here: the two that lack it are a majority. */
  @ParameterizedTest
  @EnumSource(Fate.class)
  void itElectsNobodyWhileTheOnlyOtherCopyIsAway(Fate fate) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("early");
      int keeper = group.leader();
      int victim = (keeper + 1) % 3;
      int laggard = (keeper + 2) % 3;
      Path old = backUp(group, victim);
      group.cutOff(laggard);
      group.commit("precious");
      group.stop(keeper);
      befall(group, victim, fate, old);
      group.heal();

      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());
      assertFalse(group.consensus(victim).caughtUp());

      group.start(keeper);
      for (int member = 0; member < 3; member++) {
        assertEquals(List.of("early", "precious"), group.confirmed(member));
      }
    }
  }

  /** Plain Raft commits two histories here: the victim has forgotten the newer leader. */
  @Test
  void itDoesNotHelpADeposedLeaderToCommit() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("early");
      int deposed = group.leader();
      int victim = (deposed + 1) % 3;
      Path old = backUp(group, victim);
      // All of this must be over before the deposed leader notices that nobody follows it.
      group.cutOff(deposed);
      group.reportBroken(deposed);
      group.commit("precious");
      group.cutOff((deposed + 2) % 3);
      group.start(victim, old);
      group.reconnect(deposed);

      assertFalse(
          TestCoordinators.succeeds(group.consensus(deposed).propose("rival".getBytes(UTF_8))));
      group.heal();
      assertEquals(List.of("early", "precious"), group.confirmed(deposed));
    }
  }

  @ParameterizedTest
  @EnumSource(Fate.class)
  void itCatchesUpFromASnapshotAndThenCounts(Fate fate) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int victim = (group.leader() + 1) % 3;
      Path old = backUp(group, victim);
      List<String> entries = group.outrunTheLog("x");
      befall(group, victim, fate, old);
      group.awaitCaughtUp();

      group.stop((victim + 2) % 3);
      assertEquals(entries, group.confirmed(victim));
    }
  }

  /** The leader remembers how far it had got since, and Ratis keeps going back to that entry. */
  @Test
  void itCatchesUpFromAnOldDiskWithEntriesThatWereNeverCommitted() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int victim = group.leader();
      group.cutOff(victim);
      TestCoordinators.succeeds(group.consensus(victim).propose("lost".getBytes(UTF_8)));
      group.commit("a");
      group.stop(victim);
      group.heal();
      Path old = root.resolve("old");
      TestFolders.copy(group.folder(victim), old);
      group.start(victim);
      group.awaitCaughtUp();
      group.commit("b");
      group.confirmed(victim);

      group.stop(victim);
      group.start(victim, old);
      group.awaitCaughtUp();
      assertEquals(List.of("a", "b"), group.confirmed(victim));
    }
  }

  /** Found by a fault run: the leader moved on while the first was being sent. */
  @Test
  void itCatchesUpWhenASecondSnapshotComesWhileItLoadsTheFirst() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int victim = (group.leader() + 1) % 3;
      group.outrunTheLog("x");
      CompletableFuture<Void> loading = new CompletableFuture<>();
      CompletableFuture<Void> goOn = new CompletableFuture<>();
      group.beforeRestore =
          () -> {
            loading.complete(null);
            goOn.join();
          };
      befall(group, victim, Fate.EMPTIED, root);
      loading.join();
      group.cutOff(victim);
      String last = group.outrunTheLog("y").getLast();
      group.heal();
      Thread.sleep(TEMPTATION.multipliedBy(2));
      goOn.complete(null);

      group.awaitCaughtUp();
      assertEquals(last, group.confirmed(victim).getLast());
    }
  }

  /** Found on real machines. What is left of the log is readable, so Ratis accepts it. */
  @Test
  void itCatchesUpWhenItsLogEndsBeforeItsSnapshot() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int victim = (group.leader() + 1) % 3;
      List<String> entries =
          IntStream.range(0, RatisSettings.ENTRIES_PER_SNAPSHOT + 200)
              .mapToObj(i -> "entry" + i)
              .toList();
      entries.forEach(group::commit);
      group.confirmed(victim);
      group.stop(victim);
      cutShort(group.folder(victim), "log_inprogress_", 2000);
      group.start(victim);

      group.awaitCaughtUp();
      assertEquals(entries, group.confirmed(victim));
    }
  }

  @Test
  void itCatchesUpWhenItsLogHasLostItsBeginning() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("early");
      // A new term begins a new file.
      int first = group.leader();
      group.stop(first);
      group.start(first);
      group.awaitCaughtUp();
      group.commit("late");
      int victim = (group.leader() + 1) % 3;
      group.confirmed(victim);
      group.stop(victim);
      cutShort(group.folder(victim), "log_2-", 10);
      group.start(victim);

      group.awaitCaughtUp();
      assertEquals(List.of("early", "late"), group.confirmed(victim));
    }
  }

  @Test
  void aGroupThatLostEveryLogDoesNotStartAfresh() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("gone");
      group.close();
      for (int member = 0; member < 3; member++) {
        garble(group.folder(member));
        group.start(member);
      }
      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());
    }
  }

  @Test
  void theOperatorCanRecoverWhenTheThirdIsGoneForGood() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.stop(2);
      group.commit("kept");
      group.close();
      group.recover(0, 0, 1, 3);
      assertEquals(List.of("kept"), group.confirmed(3));
    }
  }

  @Test
  void afterTwoLogsAreLostOnlyTheOperatorCanChooseTheThird() throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.confirmed(0);
      group.close();
      FileUtils.deleteFully(group.folder(1));
      FileUtils.deleteFully(group.folder(2));
      IntStream.range(0, 3).forEach(group::start);
      TestCoordinators.await(
          "a reason", () -> group.consensus(0).obstacle().orElse("").contains("lost their logs"));
      Thread.sleep(TEMPTATION);
      assertEquals(Optional.empty(), group.findLeader());

      group.close();
      group.recover(0, 0, 1, 2);
      assertEquals(List.of("kept"), group.confirmed(2));
    }
  }

  private Path backUp(TestCoordinators group, int member) throws IOException {
    Path copy = root.resolve("backup");
    group.stop(member);
    TestFolders.copy(group.folder(member), copy);
    group.start(member);
    group.awaitCaughtUp();
    return copy;
  }

  private static void befall(TestCoordinators group, int member, Fate fate, Path old)
      throws IOException {
    group.stop(member);
    Path folder = group.folder(member);
    if (fate == Fate.GARBLED) {
      garble(folder);
    } else {
      FileUtils.deleteFully(folder);
    }
    if (fate == Fate.ROLLED_BACK) {
      Files.move(old, folder);
    }
    group.start(member);
  }

  private static void cutShort(Path folder, String prefix, int bytes) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      Path file =
          files.filter(each -> each.toFile().getName().startsWith(prefix)).findAny().orElseThrow();
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), bytes));
    }
  }

  private static void garble(Path folder) throws IOException {
    Random random = new Random(1);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] noise = new byte[(int) Files.size(file)];
        random.nextBytes(noise);
        Files.write(file, noise);
      }
    }
  }
}
