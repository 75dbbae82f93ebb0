package org.accrete.server.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes connections on to a port of loopback, and cuts them at chosen bytes. A dialler accepts a
 * listener by its name, whatever address it has reached it at.
 */
final class CuttingProxy implements AutoCloseable {
  /** How many bytes a connection carries each way before it is cut. */
  record Cut(long forward, long backward) {
    static final Cut NEVER = new Cut(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** For the next connections, in turn. */
  final Queue<Cut> cuts = new ConcurrentLinkedQueue<>();

  final AtomicLong forwardBytes = new AtomicLong();
  final AtomicLong backwardBytes = new AtomicLong();
  final AtomicInteger connections = new AtomicInteger();

  /** Has a permit for each byte that was swallowed. */
  final Semaphore swallowed = new Semaphore(0);

  /** While set, the dialler's bytes vanish. */
  volatile boolean swallows;

  /** While set, new connections are closed at once. */
  volatile boolean rejects;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final int target;

  CuttingProxy(int target) throws IOException {
    this.target = target;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return server.getLocalPort();
  }

  void cutNow() throws IOException {
    for (Socket socket : sockets.toArray(Socket[]::new)) {
      socket.close();
    }
  }

  private void accept() {
    while (!server.isClosed()) {
      try {
        connect(server.accept());
      } catch (IOException _) {
        // The dialler sees a closed connection.
      }
    }
  }

  private void connect(Socket near) throws IOException {
    Socket far = new Socket();
    sockets.add(near);
    try {
      far.connect(new InetSocketAddress(server.getInetAddress(), target));
    } finally {
      if (rejects || !far.isConnected()) {
        near.close();
      }
    }
    connections.incrementAndGet();
    Cut cut = Optional.ofNullable(cuts.poll()).orElse(Cut.NEVER);
    Thread.startVirtualThread(() -> pump(near, far, cut.forward(), true));
    Thread.startVirtualThread(() -> pump(far, near, cut.backward(), false));
  }

  private void pump(Socket from, Socket to, long most, boolean forward) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 14];
      for (long left = most; left > 0; ) {
        int count = from.getInputStream().read(buffer, 0, (int) Math.min(left, buffer.length));
        if (count < 0) {
          return;
        } else if (forward && swallows) {
          swallowed.release(count);
        } else {
          (forward ? forwardBytes : backwardBytes).addAndGet(count);
          to.getOutputStream().write(buffer, 0, count);
          left -= count;
        }
      }
    } catch (IOException _) {
      // The other direction was cut.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    cutNow();
  }
}
