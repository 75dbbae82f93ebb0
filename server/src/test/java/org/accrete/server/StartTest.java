package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.accrete.server.ServerSettings.Encryption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot start says why, and what to do. */
class StartTest {
  @TempDir Path root;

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
  void offLoopbackWithoutCredentials() {
    assertSays("accrete credentials", refusal("192.0.2.1:7400", List.of("192.0.2.1:7400")));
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
  void aFolderInUseOrOfAnotherCluster() throws Exception {
    String address = InProcessCluster.freeAddresses(1).getFirst();
    List<String> own = List.of(address);
    try (var _ =
        NodeProcess.start(
            InProcessCluster.settings(root, address, own, 1, Encryption.OFF_LOOPBACK))) {
      assertSays("another node is using it", refusal(address, own));
    }
    assertSays("belongs to the cluster", refusal(address, List.of("127.0.0.1:1")));
  }
}
