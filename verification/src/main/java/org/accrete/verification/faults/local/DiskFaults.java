package org.accrete.verification.faults.local;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.accrete.cli.files.Folders;
import org.accrete.verification.programs.SeededRandom;

/** What can befall the folder of a node that is not running. */
final class DiskFaults {
  private static final int BYTES_SPOILED = 16;

  private DiskFaults() {}

  static void copy(Path from, Path to) throws IOException {
    for (Path path : Folders.tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Overwrites a few bytes in some of the files, and cuts others short. */
  static void corrupt(Path folder, SeededRandom random) throws IOException {
    for (Path path : Folders.tree(folder)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0 && random.chance(0.3)) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          long place = Math.floorMod(random.bits(), file.length());
          if (random.chance(0.2)) {
            file.setLength(place);
          } else {
            byte[] noise = new byte[(int) Math.min(BYTES_SPOILED, file.length() - place)];
            new Random(random.bits()).nextBytes(noise);
            file.seek(place);
            file.write(noise);
          }
        }
      }
    }
  }
}
