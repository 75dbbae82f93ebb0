package org.accrete.server.transport;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Connections to a node's port that another process accepted while the node was down.
 *
 * <p>That process can let go of the port and keep them. Without TLS it could then relay a peer's or
 * a client's proof to the new node, and act in their name. Only Linux lists such connections, so
 * elsewhere a node needs TLS.
 */
final class ForeignConnections {
  private static final long POLL_NANOS = 100_000_000;

  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int STATE_COLUMN = 3;
  private static final int INODE_COLUMN = 9;

  /** ESTABLISHED, FIN_WAIT1 and FIN_WAIT2, in which the other end can still send. */
  private static final Set<String> OPEN_STATES = Set.of("01", "04", "05");

  /** Of a connection that no process holds: it is not accepted yet, or its process has ended. */
  private static final String NO_INODE = "0";

  private ForeignConnections() {}

  /** To be called when the node has the port, and before it accepts any connection. */
  static void awaitNone(InetSocketAddress address, Duration patience) throws IOException {
    awaitNone(Path.of("/proc/net"), address, patience);
  }

  static void awaitNone(Path tables, InetSocketAddress address, Duration patience)
      throws IOException {
    if (!Files.isReadable(tables.resolve("tcp"))) {
      throw new BindException(
          "without "
              + tables.resolve("tcp")
              + ", a node cannot see who else holds connections to its port; start it with --tls");
    }
    long beganNanos = System.nanoTime();
    while (exist(tables, address)) {
      if (System.nanoTime() - beganNanos > patience.toNanos()) {
        throw new BindException("another process holds connections that were made to this port");
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private static boolean exist(Path tables, InetSocketAddress address) throws IOException {
    byte[] host = address.getAddress().getAddress();
    byte[] inIpv6 =
        host.length == 4 ? ByteBuffer.allocate(16).putInt(8, 0xFFFF).put(12, host).array() : host;
    return isListed(tables.resolve("tcp"), text(host, address.getPort()))
        || isListed(tables.resolve("tcp6"), text(inIpv6, address.getPort()));
  }

  private static boolean isListed(Path table, String address) throws IOException {
    if (!Files.isReadable(table)) {
      return false;
    }
    try (Stream<String> lines = Files.lines(table)) {
      return lines
          .filter(line -> line.contains(address))
          .map(line -> line.strip().split(" +"))
          .anyMatch(columns ->
              columns[LOCAL_ADDRESS_COLUMN].equals(address)
                  && OPEN_STATES.contains(columns[STATE_COLUMN])
                  && !columns[INODE_COLUMN].equals(NO_INODE));
    }
  }

  /** As the kernel prints it: each word of the host in the machine's byte order. */
  private static String text(byte[] host, int port) {
    StringBuilder text = new StringBuilder();
    ByteBuffer words = ByteBuffer.wrap(host).order(ByteOrder.nativeOrder());
    while (words.hasRemaining()) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text.append(":%04X".formatted(port)).toString();
  }
}
