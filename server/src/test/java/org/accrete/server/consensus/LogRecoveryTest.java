package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.server.process.Logs;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that cannot be read, or were left half written. Nothing that was committed may be lost. */
@Execution(ExecutionMode.CONCURRENT)
class LogRecoveryTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  /** A link to a folder fails to open whoever runs the test, as a file without permission does. */
  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress_", "raft-meta"})
  void filesThatCannotBeReadForAWhileAreKept(String name) throws Exception {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.close();
      List<Path> files = new ArrayList<>();
      for (int member = 0; member < 3; member++) {
        Path file = group.files(member, name).getFirst();
        files.add(file);
        Files.move(file, root.resolve("intact" + member));
        Files.createSymbolicLink(file, root);
        group.start(member);
      }
      for (int member = 0; member < 3; member++) {
        awaitObstacle(group, member, "is out of use");
      }
      for (int member = 0; member < 3; member++) {
        Files.move(
            root.resolve("intact" + member), files.get(member), StandardCopyOption.ATOMIC_MOVE);
      }
      assertEquals(List.of("kept"), group.confirmed(group.leader()));
      assertFalse(Files.exists(group.folder(0).resolve("damaged")));
    }
  }

  @Test
  void aDamagedLogNeverTakesThePlaceOfAnEarlierOne() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      for (String entry : List.of("a", "b")) {
        group.commit(entry);
        group.stop(0);
        for (Path file :
            Stream.concat(group.files(0, "log_").stream(), group.files(0, "snapshot.").stream())
                .toList()) {
          if (file.startsWith(group.folder(0).resolve("log"))) {
            Files.writeString(file, "garbled " + entry);
          }
        }
        group.start(0);
        group.awaitCaughtUp();
      }
      assertEquals(2, LogFiles.list(group.folder(0).resolve("damaged")).size());
    }
  }

  @Test
  void aDamagedLogBesideASoundSnapshotIsCopiedAgain() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      for (String entry : List.of("a", "b")) {
        group.commit(entry);
        group.confirmed(0);
        group.stop(0);
        for (Path file : group.files(0, "log_")) {
          Files.writeString(file, "garbled " + entry);
        }
        group.start(0);
        group.awaitCaughtUp();
      }
      assertEquals(List.of("a", "b"), group.confirmed(0).stream().distinct().toList());
    }
  }

  /** Ratis leaves them so if it writes them on a full disk. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta.conf"})
  void everyCoordinatorHasAnEmptyFile(String name) throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      group.close();
      for (int member = 0; member < 3; member++) {
        Files.write(group.files(member, name).getFirst(), new byte[0]);
        group.start(member);
      }
      assertEquals(List.of("kept"), group.confirmed(group.leader()));
    }
  }

  /** The entry that named the coordinators is gone, so the file has the only copy. */
  @Test
  void aFlippedBitInTheListOfCoordinatorsIsNoticed() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      List<String> entries = group.outrunTheLog("x");
      group.commit(entries.getLast());
      group.stop(0);
      Path file = new LogFolder(group.folder(0)).configurationFile();
      String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
      Files.writeString(
          file, bytes.replaceFirst("coordinator0", "coordinator1"), StandardCharsets.ISO_8859_1);
      group.start(0);
      assertEquals(entries, group.confirmed(0));
    }
  }

  /** It was told of no coordinator but itself, and remembers none, or only itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatHasLostItsListDoesNotLeadAlone(boolean remembersItself) throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit(group.outrunTheLog("x").getLast());
      group.confirmed(0);
      group.stop(0);
      group.commit("missed");
      for (Path file : group.files(0, "raft-meta.conf")) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
      if (remembersItself) {
        group.identity(0).record(new LastSeen(HistoryPosition.NONE, List.of(group.id(0))));
      }
      group.cutOff(0);
      group.start(0, group.folder(0), List.of(group.id(0)));
      RaftConsensus damaged = group.consensus(0);
      TestCoordinators.await(
          "a verdict", () -> damaged.caughtUp() || damaged.obstacle().isPresent());
      assertFalse(damaged.caughtUp(), "it elected itself");

      group.heal();
      assertEquals("missed", group.confirmed(0).getLast());
    }
  }

  /** The folder is as a crash leaves it, while Ratis installs a snapshot and opens the log. */
  @Test
  void aReplayReadsAnInterruptedLogAndChangesNoFile() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      group.commit("kept");
      group.stop(0);
      LogFolder folder = new LogFolder(group.folder(0));
      Files.move(folder.snapshots(), folder.group().resolve("sm.tmp20270101-000000_000"));
      Files.createDirectories(folder.incoming().resolve("chunks"));
      Path segment = group.files(0, "log_inprogress_").getFirst();
      folder.keepSegment(segment);
      Files.delete(segment);
      List<Path> before = group.files(0, "");

      TestCoordinators.Entries read = new TestCoordinators.Entries(() -> {});
      SurvivingLog.replay(group.folder(0), read);
      assertEquals(List.of("kept"), read.applied.stream().distinct().toList());
      assertEquals(before, group.files(0, ""));
    }
  }

  @Test
  void noFlippedBitChangesWhoTheCoordinatorsAre() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.close();
      LogFolder folder = new LogFolder(group.folder(0));
      byte[] sound = Files.readAllBytes(folder.configurationFile());
      List<RaftPeerProto> peers =
          folder.storedConfiguration().orElseThrow().getConfigurationEntry().getPeersList();
      for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
        byte[] flipped = sound.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(folder.configurationFile(), flipped);
        folder
            .storedConfiguration()
            .ifPresent(entry -> assertEquals(peers, entry.getConfigurationEntry().getPeersList()));
      }
    }
  }

  /** Ratis would discard the list with the first entry that it was sent, and then know nobody. */
  @Test
  void aWrongIndexInThatFileCostsNoVote() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit(group.outrunTheLog("x").getLast());
      int victim = (group.leader() + 1) % 3;
      group.confirmed(victim);
      group.stop(victim);
      group.identity(victim).record(LastSeen.only(1));
      LogFolder folder = new LogFolder(group.folder(victim));
      LogEntryProto stored = folder.storedConfiguration().orElseThrow();
      Files.write(
          folder.configurationFile(),
          stored.toBuilder().setIndex(stored.getIndex() ^ (1 << 13)).build().toByteArray());
      group.start(victim);
      group.awaitCaughtUp();

      assertEquals(3, group.consensus(victim).voters().members().size());
      group.stop(group.leader());
      group.commit("after");
    }
  }

  /** Ratis throws an unchecked exception, as it does once it has closed a replaced one's log. */
  @Test
  void anElectionThatCannotBeWrittenDownIsHeldLater() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("kept");
      int leader = group.leader();
      List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
      for (int member : followers) {
        Files.createDirectories(draftOfTermFile(group, member).resolve("obstacle"));
      }
      group.stop(leader);
      TestCoordinators.await(
          "a failure", () -> followers.stream().anyMatch(it -> !group.consensus(it).caughtUp()));
      for (int member : followers) {
        Files.move(draftOfTermFile(group, member), root.resolve("obstacle" + member));
      }
      group.start(leader);
      assertEquals(List.of("kept"), group.confirmed(group.leader()));
    }
  }

  @Test
  void theOnlyCoordinatorDropsATornEntryAndKeepsACopy() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      group.commit("kept");
      group.stop(0);
      Path segment = group.files(0, "log_inprogress_").getFirst();
      byte[] torn = new byte[8000];
      System.arraycopy(new byte[] {(byte) 0x88, 0x27, 8, 1, 'x'}, 0, torn, 0, 5);
      Files.write(segment, torn, StandardOpenOption.APPEND);
      byte[] before = Files.readAllBytes(segment);
      group.start(0);

      assertEquals(List.of("kept"), group.confirmed(0));
      Path copy = group.folder(0).resolve("cut-off/1").resolve(segment.getFileName());
      assertArrayEquals(before, Files.readAllBytes(copy));
    }
  }

  @ParameterizedTest
  @CsvSource({"log_inprogress_,false", "snapshot.,false", "log_inprogress_,true", "snapshot.,true"})
  void theOnlyCoordinatorMendsAnyOneFileFromItsMirror(String name, boolean deleted)
      throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      List<String> entries = List.of("first", "last");
      entries.forEach(group::commit);
      group.stop(0);
      Files.write(
          group.files(0, name).getFirst(),
          "rot".repeat(30).getBytes(UTF_8),
          StandardOpenOption.WRITE);
      if (deleted) {
        Files.delete(group.files(0, name).getFirst());
      }

      TestCoordinators.Entries read = new TestCoordinators.Entries(() -> {});
      assertEquals(Optional.empty(), SurvivingLog.replay(group.folder(0), read).damage());
      assertEquals(entries, read.applied.stream().distinct().toList());
      group.start(0);
      assertEquals(entries, group.confirmed(0));
    }
  }

  /** A file in place of a folder cannot be listed, and a link to itself cannot be read. */
  @ParameterizedTest
  @ValueSource(strings = {"mirror", "of-snapshot", "of-segment.", "snapshot.", "log_inprogress_"})
  void oneUnreadableCopyOfALoneLogHidesNothing(String name) throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      List<String> entries = List.of("first", "last");
      entries.forEach(group::commit);
      group.stop(0);
      if (name.equals("mirror")) {
        Path mirror = group.files(0, "of-segment.").getFirst().resolve("..").normalize();
        FileUtils.deleteFully(mirror);
        Files.createFile(mirror);
      } else {
        Path file = group.files(0, name).getFirst();
        Files.delete(file);
        Files.createSymbolicLink(file, file);
      }

      TestCoordinators.Entries read = new TestCoordinators.Entries(() -> {});
      assertEquals(Optional.empty(), SurvivingLog.replay(group.folder(0), read).damage());
      assertEquals(entries, read.applied.stream().distinct().toList());
      // The last segment's copy may lack a second of decisions, which only `recover` gives up.
      if (!name.equals("log_inprogress_")) {
        group.start(0);
        assertEquals(entries, group.confirmed(0));
      }
    }
  }

  @Test
  void theOnlyCoordinatorGivesUpCommittedEntriesOnlyOnTheOperatorsWord() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      List.of("kept", "rotten", "later").forEach(group::commit);
      group.stop(0);
      Path segment = group.files(0, "log_inprogress_").getFirst();
      String bytes = Files.readString(segment, StandardCharsets.ISO_8859_1);
      for (Path copy : List.of(segment, group.files(0, "of-segment.").getFirst())) {
        Files.writeString(copy, bytes.replace("rotten", "Rotten"), StandardCharsets.ISO_8859_1);
      }
      group.start(0);
      awaitObstacle(group, 0, "no other coordinator has a copy");
      assertEquals(Optional.empty(), group.findLeader());

      group.stop(0);
      group.recover(0, 0);
      assertEquals(List.of("kept"), group.confirmed(0));
    }
  }

  @Test
  void aSnapshotSurvivesDamageToItsDigestAndACrashWhileAnotherTakesItsPlace() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      List<String> entries = group.outrunTheLog("x");
      group.commit(entries.getLast());
      group.stop(0);
      Path digest = group.files(0, "snapshot.").getLast();
      assertTrue(digest.toString().endsWith(".md5"));
      Files.write(digest, new byte[0]);
      Path snapshots = group.files(0, "sm").getFirst();
      Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270101-000000_000"));
      group.start(0);
      assertEquals(entries, group.confirmed(0));
    }
  }

  @Test
  void aLeaderWhoseSnapshotHasRottedWritesAnother() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int victim = (group.leader() + 1) % 3;
      group.stop(victim);
      List<String> entries = group.outrunTheLog("x");
      group.commit("last");
      int leader = group.leader();
      LogFolder folder = new LogFolder(group.folder(leader));
      // Otherwise the next snapshot might be due anyway.
      List<Path> earlier = folder.snapshotFiles();
      while (earlier.containsAll(folder.snapshotFiles())) {
        group.commit("last");
      }
      group.commit("after the snapshot");
      for (Path file : LogFiles.list(folder.snapshots())) {
        if (!file.toString().endsWith(".md5")) {
          Files.write(
              file, "rot".getBytes(UTF_8), StandardOpenOption.WRITE, StandardOpenOption.CREATE);
        }
      }
      group.wipe(victim);
      group.start(victim);

      group.awaitCaughtUp();
      assertEquals(entries, group.confirmed(victim).subList(0, entries.size()));
      group.stop(victim);
      assertEquals(List.of(), group.files(victim, "snapshot-"));
    }
  }

  private static Path draftOfTermFile(TestCoordinators group, int member) {
    return new LogFolder(group.folder(member)).termFile().resolveSibling("raft-meta.tmp");
  }

  private static void awaitObstacle(TestCoordinators group, int member, String words) {
    TestCoordinators.await(
        words, () -> group.consensus(member).obstacle().orElse("").contains(words));
  }
}
