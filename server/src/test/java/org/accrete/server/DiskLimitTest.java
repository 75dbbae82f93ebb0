package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.accrete.control.state.ClusterView;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.server.process.StoreLimit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code --disk} bounds a node's whole folder. */
class DiskLimitTest {
  @TempDir Path folder;

  @Test
  void aWorkerLeavesRoomToBecomeACoordinator() {
    assertEquals(48 << 20, StoreLimit.of(folder.resolve("none"), 64 << 20).getAsLong());
  }

  @Test
  void aLargeLimitLeavesRoomForTheLargestLog() {
    assertLeavesRoomForTheLog(64L << 30, 1L << 40);
  }

  @Test
  void soDoesASmallOne() {
    ExpectedFailure.of(
        "bugs/disk-limit.md",
        "the log may take",
        () -> assertLeavesRoomForTheLog(64 << 20, 448 << 20));
  }

  /** Two snapshots of a full catalogue, and as much as one of them in entries. */
  private void assertLeavesRoomForTheLog(long diskBytes, long memoryBytes) {
    long logBytes = 3 * 2 * ClusterView.catalogueBytes(memoryBytes);
    long left = diskBytes - StoreLimit.of(folder, diskBytes).getAsLong();
    assertTrue(left >= logBytes, "the log may take " + logBytes + " bytes, and has " + left);
  }

  @Test
  @Timeout(60)
  void aLogThatGrowsTakesRoomFromTheTables() throws IOException, InterruptedException {
    LongSupplier limit = StoreLimit.of(folder, 64 << 20);
    Files.write(folder.resolve("reserve"), new byte[8 << 20]);
    Files.write(Files.createDirectory(folder.resolve("log")).resolve("one"), new byte[12 << 20]);
    while (limit.getAsLong() != 40 << 20) {
      Thread.sleep(50);
    }
  }
}
