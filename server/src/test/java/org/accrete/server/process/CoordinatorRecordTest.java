package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.accrete.server.FileEvents;
import org.accrete.server.TestFolders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class CoordinatorRecordTest {
  private static final NodeId SELF = new NodeId("a:1");
  private static final List<NodeId> FOUNDERS = List.of(SELF, new NodeId("b:1"), new NodeId("c:1"));
  private static final List<NodeId> OTHERS = FOUNDERS.subList(1, 3);

  @TempDir Path root;

  @BeforeEach
  void foundAClusterAndLoseTheVolume() throws IOException {
    join(7);
    Files.move(root.resolve("data"), root.resolve("unmounted"));
  }

  @Test
  void aFounderOnAnEmptyFolderStillBelongsToItsCluster() throws IOException {
    assertEquals(7, clusterAtStart("data", FOUNDERS));
  }

  @Test
  void anotherClusterMayUseTheSameCredentialsAndAddress() throws IOException {
    assertEquals(0, clusterAtStart("next-job", FOUNDERS));
  }

  @Test
  void butNotTheSameFolderToo() throws IOException {
    assertEquals(7, clusterAtStart("data", FOUNDERS.reversed()));
    assertEquals(7, clusterAtStart("data", List.of(SELF)));
  }

  @Test
  void aRecordOfTheClusterAloneStillCounts() throws IOException {
    String key = SELF + " " + root.resolve("earlier") + " " + FOUNDERS;
    Files.createFile(
        root.resolve("founded")
            .resolve(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)) + ".cluster-0000000000000009"));
    assertEquals(9, clusterAtStart("earlier", FOUNDERS));
  }

  @Test
  void aWorkerWithAnEmptyFolderMayJoinAnyCluster() throws IOException {
    assertEquals(0, clusterAtStart("data", OTHERS));
  }

  @Test
  void aCoordinatorThatFoundedNothingRemembersWhatItsOldFolderLacks() throws IOException {
    rollBack(10, 20);
    assertEquals(at(20), positionAtStart("successor", OTHERS));
  }

  @Test
  void deletingLastSeenGivesThatUpForGood() throws IOException {
    rollBack(10, 20);
    assertEquals(at(20), positionAtStart("successor", OTHERS));
    Files.delete(root.resolve("successor/last-seen"));
    assertEquals(LastSeen.only(7).position(), positionAtStart("successor", OTHERS));
    assertEquals(LastSeen.only(7).position(), positionAtStart("successor", OTHERS));
    follow(new LastSeen(at(12), OTHERS));
    assertEquals(at(12), positionAtStart("successor", OTHERS));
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
      assertEquals(at(20), positionAtStart("successor", OTHERS));
      assertEquals(at(20), positionAtStart("successor", OTHERS));
    }
    Files.delete(root.resolve("successor/last-seen"));
    assertEquals(LastSeen.only(7).position(), positionAtStart("successor", OTHERS));
  }

  /** A crash may come between any two files. Linux reports them in the order of their making. */
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void norDoesACrashWhileTheRecordIsCopiedIntoIt() throws IOException, InterruptedException {
    rollBack(10, 20);
    Path folder = root.resolve("successor");
    Files.delete(folder.resolve("last-seen"));
    List<String> made = new ArrayList<>();
    try (WatchService watcher = folder.getFileSystem().newWatchService()) {
      folder.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      assertEquals(at(20), positionAtStart("successor", OTHERS));
      while (made.stream().noneMatch(name -> name.startsWith("position."))) {
        WatchKey key = watcher.take();
        key.pollEvents().forEach(event -> made.add(event.context().toString()));
        key.reset();
      }
    }
    assertTrue(
        made.stream()
            .takeWhile(name -> !name.startsWith("position."))
            .anyMatch("last-seen"::equals),
        made.toString());
  }

  @Test
  void aSyncLeavesTheRecordAndThePathToItDurable() throws IOException {
    Path credentials = root.resolve("new/credentials");
    try (DataFolder data = new DataFolder(root.resolve("volume/accrete/data"));
        CoordinatorRecord identity = new CoordinatorRecord(data, credentials, SELF, FOUNDERS)) {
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
      assertEquals(
          Optional.of(at(2)), new RecordFile(credentials, SELF, data.root(), FOUNDERS).read());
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
    try (DataFolder data = new DataFolder(root.resolve("successor"))) {
      CoordinatorRecord identity =
          new CoordinatorRecord(data, root, SELF, OTHERS, writer, Duration.ofMillis(10));
      identity.record(new LastSeen(at(1), FOUNDERS));
      identity.sync().join();
      assertTrue(identity.sync().isDone(), "a second change waits for the same outage");
      assertEquals(1, warnings.size());
      assertTrue(warnings.getFirst().contains("cannot write"), warnings.toString());
      assertTimeoutPreemptively(Duration.ofMinutes(1), identity::close);
    } finally {
      outage.complete(null);
      writer.close();
      log.setFilter(null);
      log.setLevel(null);
    }
  }

  private void rollBack(long from, long to) throws IOException {
    follow(new LastSeen(at(from), FOUNDERS));
    TestFolders.copy(root.resolve("successor"), root.resolve("old"));
    follow(new LastSeen(at(to), FOUNDERS));
    TestFolders.replace(root.resolve("successor"), root.resolve("old"));
  }

  private void follow(LastSeen seen) throws IOException {
    try (DataFolder data = new DataFolder(root.resolve("successor"));
        CoordinatorRecord identity = new CoordinatorRecord(data, root, SELF, OTHERS)) {
      identity.record(seen);
    }
  }

  private static HistoryPosition at(long version) {
    return new HistoryPosition(7, -3, version);
  }

  @Test
  void deletingTheRecordGivesTheClusterUp() throws IOException {
    assertEquals(7, clusterAtStart("data", FOUNDERS));
    Files.move(root.resolve("founded"), root.resolve("deleted"));
    assertEquals(0, clusterAtStart("data", FOUNDERS));
  }

  @Test
  void anotherClustersFolderChangesTheRecordOnlyOnceTheNodeJoinsThatCluster() throws IOException {
    putInTheFolderOfCluster8();
    assertEquals(8, clusterAtStart("data", FOUNDERS));
    Files.move(root.resolve("data"), root.resolve("wrong"));
    assertEquals(7, clusterAtStart("data", FOUNDERS));

    Files.move(root.resolve("data"), root.resolve("empty"));
    putInTheFolderOfCluster8();
    join(8);
    Files.move(root.resolve("data"), root.resolve("lost"));
    assertEquals(8, clusterAtStart("data", FOUNDERS));
  }

  private void putInTheFolderOfCluster8() throws IOException {
    try (DataFolder data = new DataFolder(root.resolve("data"))) {
      data.identity().record(LastSeen.only(8));
    }
  }

  private void join(long cluster) throws IOException {
    try (DataFolder data = new DataFolder(root.resolve("data"));
        CoordinatorRecord identity = new CoordinatorRecord(data, root, SELF, FOUNDERS)) {
      identity.record(LastSeen.only(cluster));
    }
  }

  private long clusterAtStart(String folder, List<NodeId> seeds) throws IOException {
    return positionAtStart(folder, seeds).cluster();
  }

  private HistoryPosition positionAtStart(String folder, List<NodeId> seeds) throws IOException {
    try (DataFolder data = new DataFolder(root.resolve(folder));
        CoordinatorRecord identity = new CoordinatorRecord(data, root, SELF, seeds)) {
      return identity.lastSeen().position();
    }
  }
}
