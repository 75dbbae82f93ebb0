package org.accrete.verification.faults.local;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import org.accrete.cli.files.Folders;
import org.accrete.verification.programs.SeededRandom;

/** What can befall the folder of a node. */
final class DiskFaults {
  private static final int BYTES_SPOILED = 16;

  private DiskFaults() {}

  static void copy(Path from, Path to) throws IOException {
    for (Path path : Folders.tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Flips a bit in half of the files, and leaves no other sign. Their node may be running. */
  static void rot(Path folder, SeededRandom random) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path path : files) {
        if (random.chance(0.5)) {
          flipBit(path, random);
        }
      }
    }
  }

  private static void flipBit(Path path, SeededRandom random) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      FileTime modified = Files.getLastModifiedTime(path);
      long place = Math.floorMod(random.bits(), Math.max(1, file.size()));
      ByteBuffer one = ByteBuffer.allocate(1);
      if (file.read(one, place) == 1) {
        file.write(one.put(0, (byte) (one.get(0) ^ (1 << random.below(8)))).rewind(), place);
        Files.setLastModifiedTime(path, modified);
      }
    } catch (NoSuchFileException _) {
      // Its node has just deleted it.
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
