package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;

/**
 * Disk space that is set aside, so that the log can commit the dropping of whatever filled the
 * disk. Another program may take all that is freed, so half is kept until a write needs it.
 *
 * @param usableBytes what the disk has left just now
 */
record LogReserve(Path file, LongSupplier usableBytes) {
  private static final int RESERVE_BYTES = 8 << 20;

  private static final int WORKING_BYTES = 2 << 20;

  /** With less than this, a vote might not be written. */
  private static final int LEAST_BYTES = 64 << 10;

  static LogReserve in(Path folder) {
    // Both figures are 0 if the disk cannot be asked.
    return new LogReserve(
        folder.resolve("reserve"),
        () ->
            folder.toFile().getTotalSpace() > 0
                ? folder.toFile().getUsableSpace()
                : Long.MAX_VALUE);
  }

  boolean isDiskFull() {
    return usableBytes.getAsLong() < WORKING_BYTES;
  }

  /** Sets space aside if there is plenty. */
  void keep() throws IOException {
    long usable = usableBytes.getAsLong();
    if (bytes() < RESERVE_BYTES && usable > 4L * RESERVE_BYTES && usable < Long.MAX_VALUE) {
      Files.write(file, new byte[RESERVE_BYTES]);
    }
  }

  /**
   * For an open log, whose segment already has room for small entries. If a write fails, the log is
   * opened again.
   */
  void watch() throws IOException {
    if (bytes() == 0) {
      requireLeast();
    } else if (isDiskFull() && bytes() > RESERVE_BYTES / 2) {
      shrinkTo(RESERVE_BYTES / 2);
    }
  }

  /** Throws unless there is room to open the log. */
  void requireRoomToOpen() throws IOException {
    requireRoom(WORKING_BYTES);
  }

  /** Throws unless there is room to write a vote. */
  void requireRoomToVote() throws IOException {
    requireRoom(LEAST_BYTES);
  }

  private void requireRoom(int wantedBytes) throws IOException {
    if (bytes() > 0 && usableBytes.getAsLong() < wantedBytes) {
      shrinkTo(Math.max(0, bytes() - wantedBytes));
    } else {
      requireLeast();
    }
  }

  private void requireLeast() throws IOException {
    if (usableBytes.getAsLong() < LEAST_BYTES) {
      throw new IOException("the disk is full");
    }
  }

  private void shrinkTo(long bytes) throws IOException {
    try (FileChannel reserve = FileChannel.open(file, StandardOpenOption.WRITE)) {
      reserve.truncate(bytes);
    }
  }

  private long bytes() {
    return file.toFile().length();
  }
}
