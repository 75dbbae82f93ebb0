package org.accrete.server.routes;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Hashing;
import org.accrete.formats.InputFiles;
import org.accrete.formats.common.FileErrors;

/**
 * Tells whether two nodes see the same files. Each node loads some pieces of them, so copies that
 * differ would give a mixture that never existed.
 *
 * <p>Reading all of a large input on every node would undo parallel loading. So at first only
 * samples are read, and they are trusted if the times of last change agree too, as they do on a
 * shared file system.
 *
 * @param sizes a hash of each file's size, in order
 * @param samples a checksum of evenly spaced stretches of the files, laid end to end
 * @param times a hash of when each was last changed; 0 if the samples leave no gaps
 */
record FileFingerprint(long sizes, long samples, long times) {
  static final FileFingerprint OF_NO_FILES = of(List.of(), 1, false);

  private static final int SAMPLE_BYTES = 256 << 10;

  static FileFingerprint of(List<Path> files, int sampleCount, boolean everyByte) {
    long bytes = files.stream().mapToLong(InputFiles::size).sum();
    long stride =
        everyByte ? SAMPLE_BYTES : Math.max(SAMPLE_BYTES, Math.ceilDiv(bytes, sampleCount));
    long sizes = Hashing.SEED;
    long times = Hashing.SEED;
    CRC32C samples = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(SAMPLE_BYTES);
    long start = 0;
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file)) {
        long size = channel.size();
        sizes = Hashing.extend(sizes, size);
        times = Hashing.extend(times, Files.getLastModifiedTime(file).to(NANOSECONDS));
        for (long at = -(start % stride); at < size; at += stride) {
          samples.update(read(channel, Math.max(0, at), Math.min(size, at + SAMPLE_BYTES), buffer));
        }
        start += size;
      } catch (IOException e) {
        throw FileErrors.unreadable(file, e);
      }
    }
    return new FileFingerprint(sizes, samples.getValue(), stride > SAMPLE_BYTES ? times : 0);
  }

  private static ByteBuffer read(FileChannel file, long from, long to, ByteBuffer into)
      throws IOException {
    into.clear().limit((int) Math.max(0, to - from));
    while (into.hasRemaining()) {
      if (file.read(into, from + into.position()) < 0) {
        throw new EOFException();
      }
    }
    return into.flip();
  }

  /**
   * Refuses unless the files are the same.
   *
   * @param which names the files and the two nodes
   */
  void mustMatch(FileFingerprint other, String which) {
    if (sizes != other.sizes || samples != other.samples) {
      throw Refusal.failed(
          which
              + " differ in "
              + (sizes == other.sizes ? "content" : "number or size")
              + ", so nothing was loaded. Copy them again, or use a folder that all machines"
              + " share.");
    } else if (times != other.times) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          which
              + " were last changed at different times. Load them again with compare_every_byte.");
    }
  }
}
