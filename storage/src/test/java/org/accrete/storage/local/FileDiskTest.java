package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final int BLOCK = 4096;

  @TempDir Path folder;

  @Test
  void aLimitCountsFilesFromBeforeARestartAndIsLiftedByDeleting() throws IOException {
    MemorySegment bytes = MemorySegment.ofArray(new byte[6 * BLOCK]);
    new FileDisk(folder).write("parts/old", 0, bytes);
    FileDisk disk = new FileDisk(folder, () -> 10 * BLOCK, _ -> {});
    assertEquals(4 * BLOCK, disk.freeBytes());
    assertThrows(IOException.class, () -> disk.write("parts/new", 0, bytes));
    disk.delete("parts/old");
    disk.write("parts/new", 0, bytes);
    assertEquals(6 * BLOCK, disk.usedBytes());
  }

  @Test
  void anUncachedWriteMayHaveAnyLengthAndPosition() throws IOException {
    FileDisk disk = new FileDisk(folder);
    byte[] bytes = new byte[70 * BLOCK + 100];
    new Random(1).nextBytes(bytes);
    MemorySegment whole = MemorySegment.ofArray(bytes);
    int[] ends = {0, 64 * BLOCK, 66 * BLOCK + 7, 69 * BLOCK, bytes.length};
    for (int i = 1; i < ends.length; i++) {
      disk.writeUncached("parts/a", ends[i - 1], whole.asSlice(ends[i - 1], ends[i] - ends[i - 1]));
    }
    assertArrayEquals(bytes, Files.readAllBytes(folder.resolve("parts/a")));
    assertEquals(bytes.length, disk.usedBytes());
  }

  @Test
  void aSmallFileTakesAWholeBlockOfTheLimit() throws IOException {
    MemorySegment bytes = MemorySegment.ofArray(new byte[10]);
    FileDisk disk = new FileDisk(folder, () -> 2 * BLOCK, _ -> {});
    disk.write("parts/a", 0, bytes);
    disk.write("parts/b", 0, bytes);
    assertThrows(IOException.class, () -> disk.write("parts/c", 0, bytes));
    disk.rename("parts/a", "parts/b");
    assertEquals(BLOCK, disk.freeBytes());
    disk.delete("parts/b");
    assertEquals(2 * BLOCK, disk.freeBytes());
  }

  /** Nothing is written. The margins are wide, since other programs use the volume too. */
  @Test
  void twoWritersAreNotGivenTheSameFreeSpace() throws IOException {
    FileDisk disk = new FileDisk(folder);
    try (FileDisk.Claim _ = disk.claim(disk.freeBytes() / 4 * 3, () -> {})) {
      assertThrows(IOException.class, () -> disk.claim(disk.freeBytes() / 4 * 3, () -> {}));
    }
    disk.claim(disk.freeBytes() / 4 * 3, () -> {}).close();
  }

  @Test
  void aMappingIsNativeAndOutlivesItsFile() throws IOException {
    FileDisk disk = new FileDisk(folder);
    byte[] bytes = new byte[700_000];
    new Random(1).nextBytes(bytes);
    disk.write("some/file", 0, MemorySegment.ofArray(bytes));
    disk.sync("some/file");
    assertEquals(List.of("some/file"), disk.list("some"));
    MemorySegment mapping = disk.map("some/file");
    disk.delete("some/file");
    assertTrue(mapping.isNative());
    assertArrayEquals(bytes, mapping.toArray(JAVA_BYTE));
    assertEquals(List.of(), disk.list("some"));
  }

  @Test
  void syncingADeletedFileIsNotTakenForTheLossOfTheDisk() throws IOException {
    List<IOException> losses = new ArrayList<>();
    FileDisk disk = new FileDisk(folder.resolve("disk"), FileDisk.NO_LIMIT, losses::add);
    assertThrows(IOException.class, () -> disk.sync("some/file"));
    assertEquals(List.of(), losses);
    Files.delete(folder.resolve("disk"));
    assertThrows(IOException.class, () -> disk.sync("some/file"));
    assertEquals(1, losses.size());
  }

  @Test
  void readingPastTheEndThrows() throws IOException {
    FileDisk disk = new FileDisk(folder);
    disk.write("some/file", 0, MemorySegment.ofArray(new byte[4]));
    assertThrows(
        IOException.class, () -> disk.read("some/file", 1, MemorySegment.ofArray(new byte[4])));
  }
}
