package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.accrete.server.FileEvents;
import org.accrete.server.TestFolders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class CoordinatorRecordTest {
  private static final NodeId SELF = new NodeId("a:1");
  private static final List<NodeId> FOUNDERS = List.of(SELF, new NodeId("b:1"), new NodeId("c:1"));

  @TempDir Path root;

  @Test
  void aCoordinatorThatFoundedNothingRemembersWhatItsOldFolderLacks() throws IOException {
    rollBack(10, 20);
    assertEquals(at(20), positionAtStart("successor", SELF));
  }

  @Test
  void soDoesOneAtAnotherAddressAndPath() throws IOException {
    rollBack(10, 20);
    assertEquals(at(20), positionAtStart("old", new NodeId("z:9")));
  }

  @Test
  void aFolderOfFormat3FindsTheRecordOfItsAddressAndPath() throws IOException {
    Path data = Files.createDirectories(root.resolve("earlier"));
    Files.createFile(data.resolve("format-3.cluster-0000000000000007"));
    UUID key = UUID.nameUUIDFromBytes((SELF + " " + data).getBytes(UTF_8));
    new RecordFile(root, key.toString()).write(at(20));
    assertEquals(at(20), positionAtStart("earlier", SELF));
  }

  @Test
  void aRecordOfAnotherClusterDoesNotCount() throws IOException {
    follow(new LastSeen(at(20), FOUNDERS));
    try (DataFolder data = open("successor")) {
      data.moveTo(8);
    }
    assertEquals(LastSeen.only(8).position(), positionAtStart("successor", SELF));
  }

  @ParameterizedTest
  @ValueSource(strings = {"last-seen", "{last-seen,position.*}"})
  void aBackupThatLacksTheFileGivesNothingUpHoweverOftenItIsRestored(String lacking)
      throws IOException {
    rollBack(10, 20);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve("old"), lacking)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    for (int restores = 0; restores < 2; restores++) {
      TestFolders.replace(root.resolve("successor"), root.resolve("old"));
      assertEquals(at(20), positionAtStart("successor", SELF));
      assertEquals(at(20), positionAtStart("successor", SELF));
    }
  }

  @Test
  void aSyncLeavesTheRecordAndThePathToItDurable() throws IOException {
    Path credentials = root.resolve("new/credentials");
    try (DataFolder data = open("volume/accrete/data");
        CoordinatorRecord identity = new CoordinatorRecord(data, credentials, SELF, () -> {})) {
      List<String> synced =
          FileEvents.paths(
              "jdk.FileForce",
              root,
              () -> {
                identity.record(new LastSeen(at(1), FOUNDERS));
                identity.sync().join();
                identity.record(new LastSeen(at(2), FOUNDERS));
                identity.sync().join();
              });
      assertEquals(Optional.of(at(2)), new RecordFile(credentials, data.id(SELF)).read());
      for (String folder :
          List.of(
              "new/credentials/founded", "new/credentials", "new", "volume/accrete", "volume")) {
        assertTrue(synced.contains(root.toRealPath().resolve(folder).toString()), folder);
      }
    }
  }

  @Test
  void aFileSystemThatHangsIsReportedAndDoesNotKeepTheNodeFromStopping() throws IOException {
    List<String> warnings = new CopyOnWriteArrayList<>();
    Logger log = Logger.getLogger(CoordinatorRecord.class.getName());
    log.setLevel(Level.WARNING);
    log.setFilter(event -> !warnings.add(event.getMessage()));
    CompletableFuture<Void> outage = new CompletableFuture<>();
    ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
    writer.execute(outage::join);
    try (DataFolder data = open("successor")) {
      CoordinatorRecord identity =
          new CoordinatorRecord(data, root, SELF, () -> {}, writer, Duration.ofMillis(10));
      identity.record(new LastSeen(at(1), FOUNDERS));
      CompletableFuture<Void> first = identity.sync();
      while (identity.reasonNotSynced().isEmpty() && !first.isDone()) {
        LockSupport.parkNanos(1_000_000);
      }
      assertFalse(first.isDone() || identity.sync().isDone(), "a change passed the fence");
      assertEquals(1, warnings.size());
      assertTrue(warnings.getFirst().contains("cannot use its credentials"), warnings.toString());
      assertTimeoutPreemptively(Duration.ofMinutes(1), identity::close);
      outage.complete(null);
      first.join();
    } finally {
      outage.complete(null);
      writer.close();
      log.setFilter(null);
      log.setLevel(null);
    }
  }

  @Test
  void recordsThatCannotBeReadKeepTheNodeFromStarting() throws IOException {
    rollBack(10, 20);
    Files.move(root.resolve("founded"), root.resolve("elsewhere"));
    Files.createFile(root.resolve("founded"));
    assertThrows(IOException.class, () -> positionAtStart("successor", SELF));
  }

  private DataFolder open(String folder) throws IOException {
    return new DataFolder(root.resolve(folder), ClusterLineage.UNKNOWN);
  }

  private void rollBack(long from, long to) throws IOException {
    follow(new LastSeen(at(from), FOUNDERS));
    TestFolders.copy(root.resolve("successor"), root.resolve("old"));
    follow(new LastSeen(at(to), FOUNDERS));
    TestFolders.replace(root.resolve("successor"), root.resolve("old"));
  }

  private void follow(LastSeen seen) throws IOException {
    try (DataFolder data = open("successor");
        CoordinatorRecord identity = new CoordinatorRecord(data, root, SELF, () -> {})) {
      identity.record(seen);
    }
  }

  private static HistoryPosition at(long version) {
    return new HistoryPosition(7, -3, version);
  }

  private HistoryPosition positionAtStart(String folder, NodeId self) throws IOException {
    try (DataFolder data = open(folder);
        CoordinatorRecord identity = new CoordinatorRecord(data, root, self, () -> {})) {
      return identity.lastSeen().position();
    }
  }
}
