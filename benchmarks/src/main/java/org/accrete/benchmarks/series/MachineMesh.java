package org.accrete.benchmarks.series;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.cli.terminal.CommandFailure;

/** One plain TCP connection to every other machine, which carries only filler. */
final class MachineMesh implements Closeable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration BETWEEN_DIALS = Duration.ofMillis(200);
  private static final int CHUNK_BYTES = 1 << 18;

  private final Map<Integer, SocketChannel> links = new HashMap<>();

  static InetSocketAddress parse(String address) {
    URI uri =
        ClusterLocation.ADDRESS.matcher(address).matches() ? URI.create("//" + address) : null;
    if (uri == null || uri.getHost() == null) {
      throw CommandFailure.badInput("'" + address + "' is not HOST:PORT");
    }
    InetSocketAddress parsed = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (parsed.isUnresolved()) {
      throw CommandFailure.badInput("the host of " + address + " is unknown. Check its spelling.");
    }
    return parsed;
  }

  /** Dials the machines before this one in the list, and awaits those after it. */
  void connect(List<String> machines, int self, InetSocketAddress listen)
      throws IOException, InterruptedException {
    try (ServerSocketChannel door = ServerSocketChannel.open()) {
      door.bind(listen, machines.size());
      door.socket().setSoTimeout((int) PATIENCE.toMillis());
      for (int peer = self - 1; peer >= 0; peer--) {
        SocketChannel link = dial(machines.get(peer));
        links.put(peer, link);
        link.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, self));
      }
      while (links.size() < machines.size() - 1) {
        SocketChannel link = door.socket().accept().getChannel();
        link.socket().setSoTimeout((int) PATIENCE.toMillis());
        byte[] greeting = link.socket().getInputStream().readNBytes(Integer.BYTES);
        int peer = greeting.length == Integer.BYTES ? ByteBuffer.wrap(greeting).getInt() : -1;
        if (peer <= self || peer >= machines.size() || links.putIfAbsent(peer, link) != null) {
          link.close();
        }
      }
    } catch (SocketTimeoutException e) {
      throw new IOException(
          "only %d of the other machines connected. Run the command on all of them at once."
              .formatted(links.size()),
          e);
    }
    for (SocketChannel link : links.values()) {
      link.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }
  }

  private static SocketChannel dial(String machine) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      try {
        return SocketChannel.open(parse(machine));
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(machine + " does not listen. Run the command there too.", e);
        }
        Thread.sleep(BETWEEN_DIALS);
      }
    }
  }

  /** The chosen machines must choose this one too. */
  Group group(IntPredicate chosen) throws IOException {
    Selector selector = Selector.open();
    for (int peer : links.keySet()) {
      if (chosen.test(peer)) {
        Objects.requireNonNull(links.get(peer)).register(selector, 0, new Owed());
      }
    }
    return new Group(selector, ByteBuffer.allocateDirect(CHUNK_BYTES));
  }

  /** What one link still has to carry. */
  private static final class Owed {
    long unsent;
    long unread;
  }

  /** Some of the links, for one thread. */
  record Group(Selector selector, ByteBuffer filler) implements Closeable {
    int size() {
      return selector.keys().size();
    }

    /** Sends so many bytes to each peer, and receives as many from each. */
    void exchange(long bytes) throws IOException {
      int open = 0;
      for (SelectionKey key : selector.keys()) {
        Owed owed = (Owed) key.attachment();
        owed.unsent = bytes;
        owed.unread = bytes;
        open += advance(key, SelectionKey.OP_WRITE) ? 0 : 1;
      }
      while (open > 0) {
        if (selector.select(PATIENCE.toMillis()) == 0) {
          throw new IOException(open + " machines fell silent during the measurement.");
        }
        for (SelectionKey key : selector.selectedKeys()) {
          open -= advance(key, key.readyOps()) ? 1 : 0;
        }
        selector.selectedKeys().clear();
      }
    }

    /** Says whether the link is done. */
    private boolean advance(SelectionKey key, int ready) throws IOException {
      SocketChannel link = (SocketChannel) key.channel();
      Owed owed = (Owed) key.attachment();
      if ((ready & SelectionKey.OP_WRITE) != 0) {
        owed.unsent -= link.write(chunk(owed.unsent));
      }
      if ((ready & SelectionKey.OP_READ) != 0) {
        int read = link.read(chunk(owed.unread));
        if (read < 0) {
          throw new EOFException(link.getRemoteAddress() + " left during the measurement.");
        }
        owed.unread -= read;
      }
      key.interestOps(
          (owed.unsent > 0 ? SelectionKey.OP_WRITE : 0)
              | (owed.unread > 0 ? SelectionKey.OP_READ : 0));
      return key.interestOps() == 0;
    }

    private ByteBuffer chunk(long bytes) {
      return filler.clear().limit((int) Math.min(bytes, CHUNK_BYTES));
    }

    @Override
    public void close() throws IOException {
      selector.close();
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel link : links.values()) {
      link.close();
    }
  }
}
