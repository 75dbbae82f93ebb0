package org.accrete.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.storage.files.BackgroundSync;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCheckpointsTest {
  private static final Stream STREAM = new Stream(5, 3, 10);

  @TempDir Path folder;
  private FlakyDisk disk;
  private final List<Runnable> background = new ArrayList<>();
  private long nowNanos;
  private BackgroundSync backgroundSync;
  private CheckpointStorage checkpoints;

  @BeforeEach
  void appendThreeChunks() throws IOException {
    disk = new FlakyDisk(folder);
    backgroundSync = new BackgroundSync(disk, () -> nowNanos, background::add);
    checkpoints = new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this");
    for (String chunk : List.of("first", "", "third")) {
      checkpoints.append(STREAM, chunk.getBytes(UTF_8));
    }
  }

  @Test
  void streamsOutliveARestartButTakeNoMoreChunks() throws IOException {
    Stream earlier = new Stream(5, 3, 9);
    checkpoints.append(earlier, new byte[1]);
    checkpoints.append(new Stream(5, 4, 1), new byte[1]);
    checkpoints = new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this");
    assertEquals(List.of(earlier, STREAM), checkpoints.streams(5, 3));
    assertEquals(List.of("first", "", "third"), chunks());
    assertThrows(IOException.class, () -> checkpoints.append(STREAM, new byte[1]));
  }

  @Test
  void aReaderAtTheEndGoesOnWhenMoreIsAppended() throws IOException {
    Iterator<byte[]> reader = checkpoints.read(STREAM);
    reader.forEachRemaining(_ -> {});
    checkpoints.append(STREAM, new byte[7]);
    assertEquals(7, reader.next().length);
  }

  @Test
  void aStageNeverFindsTheStreamsOfAnotherThatHadItsId() throws IOException {
    Stream stream = new Stream(6, 3, 10);
    restartInTerm(-1).append(stream, new byte[1]);
    assertTrue(restartInTerm(-1).read(stream).hasNext());

    CheckpointStorage restored = restartInTerm(2);
    assertEquals(List.of(), restored.streams(6, 3));
    assertFalse(restored.read(stream).hasNext());
    restored.append(stream, new byte[2]);
    background.forEach(Runnable::run);
    assertEquals(2, restartInTerm(2).read(stream).next().length);
    assertEquals(2, disk.list("checkpoints").size());
  }

  private CheckpointStorage restartInTerm(long termOfStageSix) {
    DiskCheckpoints restarted =
        new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this");
    restarted.identifyStages(Map.of(6L, termOfStageSix));
    return restarted;
  }

  @Test
  void aStreamThatIsAppendedToAllTheTimeIsStillSynced() throws IOException {
    int seconds = 0;
    for (; background.isEmpty(); seconds++) {
      assertTrue(seconds < 30);
      checkpoints.append(STREAM, new byte[1]);
      nowNanos += 1_000_000_000L;
      backgroundSync.advance();
    }
    assertTrue(seconds > 5, "a short stage's checkpoints need never reach the disk");
    assertEquals(1, disk.unsynced.size());
    background.forEach(Runnable::run);
    assertEquals(Set.of(), disk.unsynced);
  }

  @Test
  void aSupersededStreamStaysOnDiskUntilItsSuccessorIsSynced() throws IOException {
    Stream later = new Stream(5, 3, 11);
    checkpoints.append(later, new byte[1]);
    checkpoints.supersedeEarlier(later);
    assertEquals(List.of(later), checkpoints.streams(5, 3));
    assertEquals(
        List.of(STREAM, later),
        new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this").streams(5, 3));
    background.forEach(Runnable::run);
    assertEquals(
        List.of(later),
        new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this").streams(5, 3));
    assertFalse(disk.unsynced.contains(disk.list("checkpoints").getFirst()));
  }

  @Test
  void aSupersededStreamStaysAwayIfAPowerCutUndoesItsDeletion() throws IOException {
    Path file = folder.resolve(disk.list("checkpoints").getFirst());
    AtomicReference<byte[]> durable = new AtomicReference<>(Files.readAllBytes(file));
    disk.afterSync =
        name -> {
          if (folder.resolve(name).equals(file)) {
            durable.set(assertDoesNotThrow(() -> Files.readAllBytes(file)));
          }
        };
    Stream later = new Stream(5, 3, 11);
    checkpoints.append(later, new byte[1]);
    checkpoints.supersedeEarlier(later);
    background.forEach(Runnable::run);
    assertFalse(Files.exists(file));
    Files.write(file, requireNonNull(durable.get()));
    assertEquals(
        List.of(later),
        new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "this").streams(5, 3));
  }

  @Test
  void anotherBuildReadsNothing() {
    checkpoints = new DiskCheckpoints(disk, disk::write, () -> false, backgroundSync, "next");
    assertEquals(List.of(), chunks());
  }

  @Test
  void anyDamageLeavesAPrefix() throws IOException {
    Path file = folder.resolve(disk.list("checkpoints").getFirst());
    byte[] whole = Files.readAllBytes(file);
    List<String> all = chunks();
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x40;
      byte[] torn = Arrays.copyOf(whole, at);
      for (byte[] damaged : List.of(flipped, torn, Arrays.copyOf(torn, whole.length))) {
        Files.write(file, damaged);
        assertTrue(chunks().size() < all.size());
        assertEquals(all.subList(0, chunks().size()), chunks());
      }
    }
  }

  @Test
  void aRefusedChunkLeavesNoGap() {
    disk.full = true;
    assertThrows(IOException.class, () -> checkpoints.append(STREAM, new byte[1]));
    disk.full = false;
    assertThrows(IOException.class, () -> checkpoints.append(STREAM, new byte[1]));
    assertEquals(3, chunks().size());
  }

  @Test
  void otherStagesAreDeleted() throws IOException {
    checkpoints.append(new Stream(6, 3, 1), new byte[1]);
    checkpoints.retain(Set.of(6L));
    assertEquals(List.of(), checkpoints.streams(5, 3));
    assertEquals(1, disk.list("checkpoints").size());
  }

  private List<String> chunks() {
    List<String> chunks = new ArrayList<>();
    checkpoints.read(STREAM).forEachRemaining(chunk -> chunks.add(new String(chunk, UTF_8)));
    return chunks;
  }
}
