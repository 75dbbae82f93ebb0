package org.accrete.server.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.security.NodeTls;

/** A transport on loopback that records what it hears, and echoes to clients. */
final class RecordingEndpoint implements LinkListener, AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent")
  record Received(NodeId from, Traffic traffic, byte[] frame) {}

  static final byte[] POISON = {-1, -2, -3, -4, -5};

  final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  final BlockingQueue<NodeId> broken = new LinkedBlockingQueue<>();
  final BlockingQueue<NodeId> lostFacts = new LinkedBlockingQueue<>();
  final BlockingQueue<NodeId> refused = new LinkedBlockingQueue<>();
  final Set<NodeId> strangers = ConcurrentHashMap.newKeySet();
  final Set<String> receivingThreads = ConcurrentHashMap.newKeySet();

  /** Peers that are dialled at another port than their own. */
  final Map<NodeId, Integer> detours = new ConcurrentHashMap<>();

  final AtomicInteger dials = new AtomicInteger();

  /** So many dials find no address. */
  volatile int failingDials;

  volatile long wantedRestNanos;

  final int port;
  final NodeId id;
  final TcpTransport transport;

  RecordingEndpoint(int port, String secret, Optional<NodeTls> tls) throws IOException {
    this(port, secret, "usual", tls);
  }

  RecordingEndpoint(int port, String secret, String build, Optional<NodeTls> tls)
      throws IOException {
    this(port, secret, build, tls, Duration.ofMillis(100));
  }

  RecordingEndpoint(
      int port, String secret, String build, Optional<NodeTls> tls, Duration longestIdle)
      throws IOException {
    this(port, secret, build, tls, longestIdle, Runtime.getRuntime().maxMemory() / 2);
  }

  RecordingEndpoint(
      int port,
      String secret,
      String build,
      Optional<NodeTls> tls,
      Duration longestIdle,
      long heapBytes)
      throws IOException {
    this.port = port;
    id = new NodeId("127.0.0.1:" + port);
    transport = new TcpTransport(id, secret, build, new Sockets(this::locate, tls, 1), longestIdle);
    try {
      transport.listen(
          Sockets.resolve(id.address()),
          (from, traffic, frame) -> {
            if (Arrays.equals(frame, POISON)) {
              throw new IllegalStateException("a frame that cannot be taken");
            }
            receivingThreads.add(Thread.currentThread().getName());
            received.add(new Received(from, traffic, frame));
          },
          this,
          new HeapBudget(heapBytes),
          pipeline -> pipeline.addLast(new Echo()));
    } catch (IOException taken) {
      transport.close();
      throw taken;
    }
  }

  private String locate(NodeId peer) {
    if (dials.incrementAndGet() <= failingDials) {
      return "nowhere";
    }
    return detours.containsKey(peer) ? "127.0.0.1:" + detours.get(peer) : peer.address();
  }

  @Override
  public void linkBroken(NodeId peer, boolean ofFacts) {
    if (ofFacts) {
      lostFacts.add(peer);
    }
    broken.add(peer);
  }

  @Override
  public boolean isNeighbour(NodeId peer) {
    return !strangers.contains(peer);
  }

  @Override
  public boolean limitsPackets() {
    return true;
  }

  @Override
  public long longestRestNanos() {
    return 1_000_000;
  }

  @Override
  public long wantedRestNanos() {
    return wantedRestNanos;
  }

  @Override
  public void peerRefused(NodeId peer) {
    refused.add(peer);
  }

  @Override
  public void close() {
    transport.close();
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.writeAndFlush(bytes, context.voidPromise());
    }
  }
}
