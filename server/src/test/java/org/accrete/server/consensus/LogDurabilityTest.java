package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.logging.Level;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.server.FileEvents;
import org.accrete.server.process.ChecksummedFile;
import org.accrete.server.process.Logs;
import org.accrete.server.rpc.RpcChannel;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What a coordinator asks of the operating system, as the JVM's flight recorder sees it. */
@Isolated
class LogDurabilityTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @Test
  void aSnapshotThatIsReceivedIsSyncedBeforeItTakesThePlaceOfTheLog() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.outrunTheLog("x");
      group.start(3);
      List<String> synced =
          pathsIn("jdk.FileForce", () -> group.replace((group.leader() + 1) % 3, 3));
      String received = group.folder(3) + "/log/[^/]+/tmp/[^/]+/snapshot\\.[0-9_]+";
      assertTrue(synced.stream().anyMatch(path -> path.matches(received)), synced.toString());
    }
  }

  @Test
  void theNameOfANewSegmentIsSyncedWithItsEntries() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      String large = "x".repeat(3 << 20);
      group.commit(large);
      List<String> synced = pathsIn("jdk.FileForce", () -> group.commit(large));
      assertTrue(synced.stream().anyMatch(path -> path.endsWith("/current")), synced.toString());
    }
  }

  /** After a failed sync, the page cache may hold entries that the disk does not. */
  @Test
  void theOpenSegmentIsWrittenAgainWhenTheLogIsOpened() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      group.commit("entry");
      group.close();
      String segment = group.files(0, "log_inprogress_").getFirst().toString();
      List<String> written =
          pathsIn(
              "jdk.FileWrite",
              () -> {
                group.start(0);
                TestCoordinators.await(
                    "the log", () -> !group.consensus(0).voters().members().isEmpty());
              });
      assertTrue(written.contains(segment), written.toString());
    }
  }

  @Test
  void aLogThatFailsToOpenGivesItsBufferBack() throws IOException {
    LogFolder folder = new LogFolder(root);
    LogRecovery.Outcome empty = LogRecovery.run(folder, true);
    Files.writeString(folder.segments().resolve("log_inprogress_0"), "not a segment");
    long before = directBytes();
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThrows(IOException.class, () -> open(folder, empty, new NodeId("failing:1")));
    }
    TestCoordinators.await(
        "the buffers", () -> directBytes() - before < 3 * RatisSettings.MAX_ENTRY_BYTES);
  }

  /** Ratis takes a failure to learn the size of the open segment for a size of 0. */
  @Test
  void aSegmentThatRatisDeletesWhileItOpensTheLogIsPutBack() throws IOException {
    try (TestCoordinators group = new TestCoordinators(root, 1)) {
      group.commit("x".repeat(3 << 20));
      group.commit("y".repeat(3 << 20));
      group.commit("kept");
      group.stop(0);
      LogFolder folder = new LogFolder(group.folder(0));
      LogRecovery.Outcome found = LogRecovery.run(folder, true);
      Files.delete(group.files(0, "log_inprogress_").getFirst());
      assertThrows(IOException.class, () -> open(folder, found, group.id(0)).close());

      group.start(0);
      assertTrue(group.confirmed(0).contains("kept"));
    }
  }

  @Test
  void theScrubberReadsTheDeviceAndNotThePageCache() throws IOException {
    assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(root).type()), "needs a device");
    Path snapshot = root.resolve("snapshot");
    ChecksummedFile.write(snapshot, new byte[(3 << 20) + 5]);
    LogFolder folder = new LogFolder(root);
    long before = bytesFromDevices();
    assertEquals(
        Optional.empty(),
        LogScrubber.findDamage(folder, Optional.of(snapshot), UncachedInput::open));
    long read = bytesFromDevices() - before;
    assertTrue(read >= Files.size(snapshot), read + " bytes");
  }

  @Test
  void theScrubberTakesASegmentThatCannotBeReadForDamaged() throws IOException {
    LogFolder folder = new LogFolder(root);
    Path segment = Files.createDirectories(folder.segments().resolve("log_0-9"));
    assertEquals(
        Optional.of(segment),
        LogScrubber.findDamage(folder, Optional.empty(), UncachedInput::open));
  }

  private static long bytesFromDevices() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("read_bytes: ".length())))
        .sum();
  }

  private static RatisServer open(LogFolder folder, LogRecovery.Outcome found, NodeId self)
      throws IOException {
    AppliedState applied = new AppliedState(new TestCoordinators.Entries(() -> {}));
    CoordinatorPeers peers =
        new CoordinatorPeers(
            self,
            "host",
            new RpcChannel((_, _, _) -> {}, Traffic.CONSENSUS, Runnable::run, (_, bytes) -> bytes),
            FolderIdentity.inMemory(),
            HeartbeatSettings.DEFAULT,
            new HistoryCheck(self, () -> applied));
    return new RatisServer(folder, found, peers, applied);
  }

  private static long directBytes() {
    System.gc();
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  private List<String> pathsIn(String event, Runnable action) throws IOException {
    return FileEvents.paths(event, root, action);
  }
}
