package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Hashing;
import org.accrete.formats.InputFiles;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileVersion;
import org.accrete.formats.common.InputVersions;

/**
 * Tells whether two nodes see the same files. Each node loads some pieces of them, so copies that
 * differ would give a mixture that never existed.
 *
 * <p>Reading all of a large input on every node would undo parallel loading. So at first only
 * samples are read, and they are trusted only if both nodes see the very same files, as on a shared
 * file system.
 *
 * @param sizes a hash of each file's name, partition folders and size, in order
 * @param samples a checksum of evenly spaced stretches of the files, laid end to end
 * @param versions a hash of each file's {@link FileVersion}; 0 if the samples leave no gaps
 */
record FileFingerprint(long sizes, long samples, long versions) {
  static final FileFingerprint OF_NO_FILES = new FileFingerprint(0, 0, 0);

  private static final int SAMPLE_BYTES = 256 << 10;

  static FileFingerprint of(
      List<Path> files, InputVersions input, int sampleCount, boolean everyByte) {
    return input.call(() -> sample(input.withLinked(files), input, sampleCount, everyByte));
  }

  private static FileFingerprint sample(
      List<Path> files, InputVersions input, int sampleCount, boolean everyByte) {
    long bytes = files.stream().mapToLong(file -> input.of(file).size()).sum();
    long stride =
        everyByte ? SAMPLE_BYTES : Math.max(SAMPLE_BYTES, Math.ceilDiv(bytes, sampleCount));
    long sizes = Hashing.SEED;
    long versions = Hashing.SEED;
    CRC32C samples = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(SAMPLE_BYTES);
    long start = 0;
    for (Path file : files) {
      try (FileChannel channel = InputVersions.open(file)) {
        FileVersion version = input.of(file);
        long size = version.size();
        sizes = Hashing.extend(sizes, Hashing.bytes(InputFiles.label(file).getBytes(UTF_8)));
        sizes = Hashing.extend(sizes, size);
        versions = Hashing.extend(versions, version.inode());
        versions = Hashing.extend(versions, version.modifiedNanos());
        versions = Hashing.extend(versions, version.changedNanos());
        for (long at = -(start % stride); at < size; at += stride) {
          samples.update(read(channel, Math.max(0, at), Math.min(size, at + SAMPLE_BYTES), buffer));
        }
        start += size;
      } catch (IOException e) {
        throw FileErrors.unreadable(file, e);
      }
    }
    return new FileFingerprint(sizes, samples.getValue(), stride > SAMPLE_BYTES ? versions : 0);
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
      throw differ(which, sizes == other.sizes ? "content" : "number or size, or in name");
    } else if (versions != other.versions) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          which + " are copies, or have been changed. Load them again with compare_every_byte.");
    }
  }

  static Refusal differ(String which, String how) {
    return Refusal.failed(
        which
            + " differ in "
            + how
            + ", so nothing was loaded. Copy them again, or use a folder that all machines share.");
  }
}
