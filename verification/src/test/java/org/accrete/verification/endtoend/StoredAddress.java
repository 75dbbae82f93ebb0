package org.accrete.verification.endtoend;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;

/**
 * The address at which an archived node must listen, since it is the node's name. All tests on a
 * machine take turns at these addresses, even from other checkouts. A test has the turn while it
 * listens on a port beside them, which a killed test gives up too.
 */
record StoredAddress(String text, ServerSocket turn) implements AutoCloseable {
  private static final int TURN_PORT = 17_410;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  static StoredAddress awaitTurn(Shell shell) throws IOException, InterruptedException {
    String text = Files.readString(shell.path("address")).strip();
    Instant deadline = Instant.now().plus(LONGEST_WAIT);
    while (true) {
      try {
        return new StoredAddress(
            text, new ServerSocket(TURN_PORT, 1, InetAddress.getLoopbackAddress()));
      } catch (BindException taken) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("another process keeps port " + TURN_PORT, taken);
        }
        Thread.sleep(50);
      }
    }
  }

  @Override
  public void close() throws IOException {
    turn.close();
  }
}
