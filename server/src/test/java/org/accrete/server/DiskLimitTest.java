package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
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
