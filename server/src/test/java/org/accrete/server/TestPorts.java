package org.accrete.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports that stay free until a test listens on them, and while its node is stopped. A port that the
 * system chooses does not, since any process may be lent it for an outgoing connection.
 *
 * <p>A JVM owns a block of ports for as long as it listens on the block's first port. The blocks
 * lie below the ports that systems lend, and below those of {@code accrete cluster start}.
 */
public final class TestPorts {
  private static final int FIRST = 10_000;
  private static final int LAST = 15_000;
  private static final int BLOCK = 100;

  private static final List<ServerSocket> ownedBlocks = new ArrayList<>();
  private static int next = FIRST;

  private TestPorts() {}

  /** Never returns the same port twice. */
  public static synchronized int next() throws IOException {
    while (next < LAST) {
      int port = next++;
      boolean startsBlock = port % BLOCK == 0;
      try {
        ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        if (!startsBlock) {
          socket.close();
          return port;
        }
        ownedBlocks.add(socket);
      } catch (IOException inUse) {
        if (startsBlock) {
          next = port + BLOCK;
        }
      }
    }
    throw new IOException("no port is free from " + FIRST + " to " + LAST);
  }
}
