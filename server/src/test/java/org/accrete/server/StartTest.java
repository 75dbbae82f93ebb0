package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.server.ServerSettings.Encryption;
import org.accrete.server.security.Credentials;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that cannot start says why, and what to do. */
class StartTest {
  @TempDir Path root;

  @BeforeEach
  void makeCredentials() throws IOException {
    Credentials.create(root.resolve("credentials"));
  }

  private String refusal(String address, List<String> coordinators) {
    ServerSettings settings =
        InProcessCluster.settings(root, address, coordinators, 1, Encryption.OFF_LOOPBACK);
    return String.valueOf(
        assertThrows(StartFailure.class, () -> NodeProcess.start(settings)).getMessage());
  }

  private static void assertSays(String expected, String message) {
    assertTrue(message.contains(expected), message);
  }

  @Test
  void withoutCredentials() throws IOException {
    FileUtils.deleteFully(root.resolve("credentials"));
    assertSays("accrete init", refusal("192.0.2.1:7400", List.of("192.0.2.1:7400")));
    assertSays("accrete init", refusal("127.0.0.1:1", List.of("127.0.0.1:1")));
  }

  @Test
  void aPortInUse() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + taken.getLocalPort();
      assertSays("cannot listen on " + address, refusal(address, List.of(address)));
    }
  }

  @Test
  void aCoordinatorNamedTwice() {
    assertSays(
        "different addresses", refusal("127.0.0.1:1", List.of("127.0.0.1:1", "127.0.0.1:1")));
  }

  @Test
  void aCoordinatorUnderAnotherName() {
    assertSays("--advertise localhost:1", refusal("127.0.0.1:1", List.of("localhost:1")));
  }

  @Test
  void aFolderInUse() throws Exception {
    String address = InProcessCluster.freeAddresses(1).getFirst();
    List<String> own = List.of(address);
    try (var _ =
        NodeProcess.start(
            InProcessCluster.settings(root, address, own, 1, Encryption.OFF_LOOPBACK))) {
      assertSays("another node is using it", refusal(address, own));
    }
  }

  @Test
  @Timeout(180)
  void anExpectedNodeThatHasJoinedIsNotWaitedForAgain() throws Exception {
    try (InProcessCluster nodes =
        new InProcessCluster(root.resolve("cluster"), 3, Encryption.OFF_LOOPBACK)) {
      nodes.stop(2);
      ClusterStatus status;
      do {
        Thread.sleep(20);
        status = nodes.get(0, "/api/v1/cluster", ClusterStatus.class);
      } while (count(status, ClusterStatus.State.DOWN) != 1
          || count(status, ClusterStatus.State.UP) != 2);
      assertEquals(0, status.partitions());
      assertTrue(status.ready());
    }
  }

  @Test
  @Timeout(180)
  void aClusterThatWasMadeForOneHostTellsANodeOfAnotherWhatToDo() throws Exception {
    Path folder = root.resolve("cluster");
    try (InProcessCluster nodes = new InProcessCluster(folder, 1, Encryption.OFF_LOOPBACK);
        var _ =
            NodeProcess.start(
                InProcessCluster.settings(
                    folder,
                    InProcessCluster.freeAddresses(1).getFirst(),
                    List.of(nodes.address(0)),
                    1,
                    Encryption.OFF_LOOPBACK))) {
      ClusterStatus status;
      do {
        Thread.sleep(20);
        status = nodes.get(0, "/api/v1/cluster", ClusterStatus.class);
        assertEquals(1, status.nodes().size());
      } while (status.warnings().isEmpty());
      assertSays("accrete recover", status.warnings().getFirst());
    }
  }

  private static long count(ClusterStatus status, ClusterStatus.State state) {
    return status.nodes().stream().filter(node -> node.state() == state).count();
  }

  @ParameterizedTest
  @CsvSource({
    "store/parts/1, cluster, earlier release",
    "consensus/log/x/current/log_0-9, cluster, earlier release",
    "store/parts/1, format-11.cluster-0000000000000001, format version 11",
    "store/format-2.cluster-0000000000000002, format-2.cluster-0000000000000001, mixes the files"
  })
  void aFolderThatCannotBeReadIsLeftAlone(String one, String other, String reason)
      throws IOException {
    Path data = root.resolve("127.0.0.1-1");
    Files.createDirectories(data.resolve(one).getParent());
    Files.createFile(data.resolve(one));
    Files.createFile(data.resolve(other));
    List<Path> before = tree(data);
    assertSays(reason, refusal("127.0.0.1:1", List.of("127.0.0.1:1")));
    assertEquals(before, tree(data));
  }

  private static List<Path> tree(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.sorted().toList();
    }
  }
}
