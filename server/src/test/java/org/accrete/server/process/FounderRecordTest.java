package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FounderRecordTest {
  private static final NodeId SELF = new NodeId("a:1");
  private static final List<NodeId> FOUNDERS = List.of(SELF, new NodeId("b:1"), new NodeId("c:1"));

  @TempDir Path root;

  @BeforeEach
  void foundAClusterAndLoseTheVolume() throws IOException {
    join(7);
    Files.move(root.resolve("data"), root.resolve("unmounted"));
  }

  @Test
  void aFounderOnAnEmptyFolderStillBelongsToItsCluster() throws IOException {
    assertEquals(7, clusterAtStart("data", FOUNDERS));
  }

  @Test
  void anotherClusterMayUseTheSameCredentialsAndAddress() throws IOException {
    assertEquals(0, clusterAtStart("next-job", FOUNDERS));
    assertEquals(0, clusterAtStart("data", List.of(SELF)));
  }

  @Test
  void deletingTheRecordGivesTheClusterUp() throws IOException {
    assertEquals(7, clusterAtStart("data", FOUNDERS));
    Files.move(root.resolve("founded"), root.resolve("deleted"));
    assertEquals(0, clusterAtStart("data", FOUNDERS));
  }

  @Test
  void anotherClustersFolderChangesTheRecordOnlyOnceTheNodeJoinsThatCluster() throws IOException {
    putInTheFolderOfCluster8();
    assertEquals(8, clusterAtStart("data", FOUNDERS));
    Files.move(root.resolve("data"), root.resolve("wrong"));
    assertEquals(7, clusterAtStart("data", FOUNDERS));

    Files.move(root.resolve("data"), root.resolve("empty"));
    putInTheFolderOfCluster8();
    join(8);
    Files.move(root.resolve("data"), root.resolve("lost"));
    assertEquals(8, clusterAtStart("data", FOUNDERS));
  }

  private void putInTheFolderOfCluster8() throws IOException {
    try (DataFolder data = new DataFolder(root.resolve("data"))) {
      data.identity().record(LastSeen.only(8));
    }
  }

  private void join(long cluster) throws IOException {
    try (DataFolder data = new DataFolder(root.resolve("data"));
        FounderRecord identity = new FounderRecord(data, root, SELF, FOUNDERS)) {
      identity.record(LastSeen.only(cluster));
    }
  }

  private long clusterAtStart(String folder, List<NodeId> seeds) throws IOException {
    try (DataFolder data = new DataFolder(root.resolve(folder));
        FounderRecord identity = new FounderRecord(data, root, SELF, seeds)) {
      return identity.lastSeen().position().cluster();
    }
  }
}
