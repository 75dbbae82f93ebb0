package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogReserveTest {
  @Test
  void aProgramThatTakesAllFreeSpaceGetsOnlyHalfUntilTheLogNeedsTheRest(@TempDir Path folder)
      throws IOException {
    AtomicLong usable = new AtomicLong(1L << 30);
    LogReserve reserve = new LogReserve(folder.resolve("reserve"), usable::get);
    reserve.keep();
    usable.set(0);
    for (int check = 0; check < 100; check++) {
      reserve.watch();
    }
    assertEquals(4 << 20, Files.size(reserve.file()));

    reserve.requireRoomToVote();
    reserve.requireRoomToOpen();
    reserve.requireRoomToOpen();
    assertThrows(IOException.class, reserve::watch);
    assertThrows(IOException.class, reserve::requireRoomToOpen);

    usable.set(1L << 30);
    reserve.keep();
    assertEquals(8 << 20, Files.size(reserve.file()));
  }

  /** The program takes what is freed before the log can write, so each opening fails. */
  @Test
  void theLogStaysOpenBesideAProgramThatNeverPauses(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("reserve");
    new LogReserve(file, () -> 1L << 30).keep();
    LogReserve reserve = new LogReserve(file, () -> 0);
    ExpectedFailure.of(
        "bugs/reserve-goes-to-another-program.md",
        "the disk is full",
        () -> {
          for (int opening = 0; opening < 10; opening++) {
            reserve.requireRoomToOpen();
            reserve.watch();
          }
        });
  }
}
