package org.accrete.verification.faults.local;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.accrete.verification.programs.Dice;

/** What can befall the folder of a node that is not running. */
final class Disks {
  private static final int BYTES_SPOILED = 16;

  private Disks() {}

  static void wipe(Path folder) throws IOException {
    for (Path path : contents(folder).reversed()) {
      Files.delete(path);
    }
  }

  static void copy(Path from, Path to) throws IOException {
    for (Path path : contents(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Overwrites a few bytes in some of the files, and cuts others short. */
  static void corrupt(Path folder, Dice dice) throws IOException {
    for (Path path : contents(folder)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0 && dice.chance(0.3)) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          long place = Math.floorMod(dice.bits(), file.length());
          if (dice.chance(0.2)) {
            file.setLength(place);
          } else {
            byte[] noise = new byte[(int) Math.min(BYTES_SPOILED, file.length() - place)];
            new Random(dice.bits()).nextBytes(noise);
            file.seek(place);
            file.write(noise);
          }
        }
      }
    }
  }

  /** Each folder comes before what it holds. */
  private static List<Path> contents(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
