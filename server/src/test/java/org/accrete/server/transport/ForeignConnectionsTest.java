package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignConnectionsTest {
  @Test
  void whereConnectionsAreNotListedANodeNeedsTls(@TempDir Path empty) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    BindException refusal =
        assertThrows(
            BindException.class, () -> ForeignConnections.awaitNone(empty, address, Duration.ZERO));
    assertTrue(String.valueOf(refusal.getMessage()).contains("--tls"));
  }
}
