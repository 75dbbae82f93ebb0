package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.accrete.server.process.Logs;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What a coordinator does with its log when nothing has failed. */
@Isolated
class LogUpkeepTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @Test
  void aFewLargeEntriesAreCompactedToo() {
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      List<String> entries = IntStream.range(0, 12).mapToObj(i -> i + "x".repeat(1 << 20)).toList();
      entries.forEach(group::commit);
      for (int member : List.of(0, 1, 2)) {
        TestCoordinators.await("a compaction", () -> hasDeletedItsFirstEntry(group.folder(member)));
      }

      List.of(0, 1, 2).forEach(group::stop);
      List.of(0, 1, 2).forEach(group::start);
      assertEquals(entries, group.confirmed(0));
    }
  }

  /** Its log still names it, so it stands for election, and the leader sends it away. */
  @Test
  void aReplacedCoordinatorThatReturnsSaysWhyItClosesItsLog() {
    List<String> lines = new CopyOnWriteArrayList<>();
    Logger log = Logger.getLogger(RaftConsensus.class.getName());
    log.setLevel(Level.INFO);
    log.setFilter(event -> !lines.add(event.getMessage()));
    try (TestCoordinators group = new TestCoordinators(root, 3)) {
      int leader = group.leader();
      int lost = (leader + 1) % 3;
      group.stop(lost);
      group.start(3);
      group.replace(lost, 3);
      group.start(lost);
      TestCoordinators.await(
          "the reason", () -> lines.stream().anyMatch(line -> line.contains("has been replaced")));
    } finally {
      log.setFilter(null);
      log.setLevel(null);
    }
  }

  /** A log begins with a snapshot at index 1. */
  private static boolean hasDeletedItsFirstEntry(Path folder) {
    try {
      return SegmentFile.in(new LogFolder(folder).segments()).stream()
          .noneMatch(segment -> segment.first() <= 2);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
