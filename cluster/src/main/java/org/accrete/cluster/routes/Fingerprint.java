package org.accrete.cluster.routes;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.accrete.base.columns.Hashing;
import org.accrete.formats.Inputs;
import org.accrete.formats.common.Problems;

/**
 * Tells whether two nodes see the same files, at a cost that does not grow with their size. Each
 * node loads some pieces of them, so copies that differ would give a mixture that never existed.
 *
 * <p>Small inputs are compared whole. Of large ones only samples are, so for those the times of
 * last change must agree too, as they do on a shared file system.
 *
 * @param sizes a hash of each file's size, in order
 * @param samples a checksum of evenly spaced stretches of the files, laid end to end
 * @param times a hash of the second in which each was last changed; 0 if the samples leave no gaps
 */
record Fingerprint(long sizes, long samples, long times) {
  static final Fingerprint OF_NO_FILES = of(List.of());

  private static final int SAMPLES = 64;
  private static final int SAMPLE_BYTES = 256 << 10;

  static Fingerprint of(List<Path> files) {
    long bytes = files.stream().mapToLong(Inputs::size).sum();
    long stride = Math.max(SAMPLE_BYTES, Math.ceilDiv(bytes, SAMPLES));
    long sizes = Hashing.SEED;
    long times = Hashing.SEED;
    CRC32C samples = new CRC32C();
    long start = 0;
    for (Path file : files) {
      try {
        long size = Files.size(file);
        sizes = Hashing.extend(sizes, size);
        times = Hashing.extend(times, Files.getLastModifiedTime(file).to(SECONDS));
        for (long at = -(start % stride); at < size; at += stride) {
          read(file, Math.max(0, at), Math.min(size, at + SAMPLE_BYTES), samples);
        }
        start += size;
      } catch (IOException e) {
        throw Problems.unreadable(file, e);
      }
    }
    return new Fingerprint(sizes, samples.getValue(), stride > SAMPLE_BYTES ? times : 0);
  }

  private static void read(Path file, long from, long to, CRC32C checksum) throws IOException {
    if (from < to) {
      try (InputStream in = Files.newInputStream(file)) {
        in.skipNBytes(from);
        checksum.update(in.readNBytes((int) (to - from)));
      }
    }
  }

  /** In a user's words. */
  Optional<String> differenceFrom(Fingerprint other) {
    if (sizes != other.sizes) {
      return Optional.of("number or size");
    } else if (samples != other.samples) {
      return Optional.of("content");
    }
    return times == other.times ? Optional.empty() : Optional.of("time of last change");
  }
}
