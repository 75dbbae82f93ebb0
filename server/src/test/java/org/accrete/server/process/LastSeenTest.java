package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LastSeenTest {
  private static final HistoryPosition SEEN = new HistoryPosition(7, -3, 90);

  @TempDir Path root;

  @BeforeEach
  void followACluster() throws IOException {
    record(SEEN);
  }

  @Test
  void damageDoesNotMakeANodeForgetWhatItHasSeen() throws IOException {
    Files.writeString(root.resolve("last-seen"), "garbage");
    assertEquals(SEEN, position());
  }

  @Test
  void norDoesADiskThatTakesNoMoreBytes() throws IOException {
    Files.createDirectory(root.resolve("draft"));
    HistoryPosition later = new HistoryPosition(7, 4, 100);
    record(later);
    assertEquals(later, position());
  }

  @Test
  void norDoesDeletingTheFile() throws IOException {
    Files.delete(root.resolve("last-seen"));
    assertEquals(SEEN, position());
  }

  @Test
  void movingToAnotherClusterDoesForGood() throws IOException {
    try (DataFolder folder = new DataFolder(root, ClusterLineage.UNKNOWN)) {
      folder.moveTo(8);
    }
    assertEquals(LastSeen.only(8).position(), position());
    HistoryPosition recovered = new HistoryPosition(8, 4, 50);
    record(recovered);
    assertEquals(recovered, position());
  }

  @Test
  void aFolderWithNoSecondRecordIsRefusedIfTheFirstIsDamaged() throws IOException {
    try (DirectoryStream<Path> markers = Files.newDirectoryStream(root, "position.*")) {
      for (Path marker : markers) {
        Files.delete(marker);
      }
    }
    assertEquals(SEEN, position());
    Files.writeString(root.resolve("last-seen"), "garbage");
    assertTrue(assertThrows(IOException.class, this::position).toString().contains("delete it"));
  }

  /**
   * A crash in between would leave a folder that seems to have been in the cluster from the start.
   */
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void aNewFolderSaysWhenItJoinedBeforeItNamesItsCluster(@TempDir Path empty)
      throws IOException, InterruptedException {
    List<String> made = new ArrayList<>();
    try (DataFolder folder = new DataFolder(empty, ClusterLineage.UNKNOWN);
        WatchService watcher = empty.getFileSystem().newWatchService()) {
      empty.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      folder.identity().record(new LastSeen(SEEN, List.of()));
      while (!made.contains("last-seen")) {
        WatchKey key = watcher.take();
        key.pollEvents().forEach(event -> made.add(event.context().toString()));
        key.reset();
      }
    }
    assertTrue(
        made.subList(0, made.indexOf("last-seen")).stream()
            .noneMatch(name -> name.contains("cluster")),
        made.toString());
  }

  private void record(HistoryPosition position) throws IOException {
    try (DataFolder folder = new DataFolder(root, ClusterLineage.UNKNOWN)) {
      folder.identity().record(new LastSeen(position, List.of()));
    }
  }

  private HistoryPosition position() throws IOException {
    try (DataFolder folder = new DataFolder(root, ClusterLineage.UNKNOWN)) {
      return folder.identity().lastSeen().position();
    }
  }
}
