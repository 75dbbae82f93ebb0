package org.accrete.server.transport;

import io.netty.channel.ChannelPipeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.security.NodeTls;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Network}, on the one port that a node shares between its peers and its clients.
 */
public final class TcpTransport implements Network, AutoCloseable {
  /** Longer than any lane lets data go unacknowledged. */
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(15);

  /** With its acknowledgement, a packet costs the two ends up to a tenth of a millisecond. */
  private static final int WRITES_PER_CORE_SECOND = 700;

  /** Connections that have not yet said what they are. A large cluster dials hundreds at once. */
  private static final int MOST_SILENT = 2048;

  /** Links that no frame needs are opened so slowly that their handshakes starve nothing. */
  private static final long NANOS_PER_DIAL = 25_000_000;

  private record Destination(NodeId peer, TrafficClass lane) {}

  private record Listening(Receiver receiver, PeerLink.Shared shared) {}

  private final Duration longestIdle;
  private final PeerHandshake handshake;
  private final BuildMismatches buildMismatches;
  private final Sockets sockets;
  private final AnonymousConnections silent = new AnonymousConnections(MOST_SILENT);
  private final Map<Destination, PeerLink> links = new ConcurrentHashMap<>();
  private final AtomicLong nextDialNanos = new AtomicLong(System.nanoTime());
  private final LongAdder bytesSent = new LongAdder();
  private final WriteRateLimiter budget =
      new WriteRateLimiter(
          WRITES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors(), System.nanoTime());
  private volatile @Nullable Listening listening;

  /**
   * Opens nothing until {@link #listen}.
   *
   * @param addresses gives the {@code HOST:PORT} at which a node listens
   * @param peerSecret what a peer must prove that it has, before any frame is read from it or sent
   *     to it
   * @param build and what it must run
   * @param tls if present, every connection in either direction uses it
   * @param timeoutMultiplier how many times the usual silence a connection is allowed
   */
  public TcpTransport(
      NodeId self,
      Function<NodeId, String> addresses,
      String peerSecret,
      String build,
      Optional<NodeTls> tls,
      int timeoutMultiplier) {
    this(
        self,
        peerSecret,
        build,
        new Sockets(addresses, tls, timeoutMultiplier),
        LONGEST_IDLE.multipliedBy(timeoutMultiplier));
  }

  TcpTransport(
      NodeId self, String peerSecret, String build, Sockets sockets, Duration longestIdle) {
    this.longestIdle = longestIdle;
    this.handshake = new PeerHandshake(self, peerSecret, build);
    this.buildMismatches =
        new BuildMismatches(handshake, peer -> send(peer, Traffic.CONTROL, new byte[0]));
    this.sockets = sockets;
  }

  /**
   * Takes the port. Frames sent before this call are dropped unreported, which is harmless: no peer
   * can have reached this node to give it work.
   *
   * @param receiver whatever it throws closes the connection that the frame came by
   * @param clients adds handlers for a connection that is not a peer's, after TLS
   * @throws java.net.BindException if the address is taken or is not this machine's
   */
  public void listen(
      InetSocketAddress address,
      Receiver receiver,
      LinkListener watcher,
      HeapBudget heap,
      Consumer<ChannelPipeline> clients)
      throws IOException {
    FactStreams streams = new FactStreams(heap, longestIdle);
    listening =
        new Listening(
            receiver,
            new PeerLink.Shared(
                sockets,
                handshake,
                watcher,
                heap,
                streams,
                bytesSent,
                budget,
                longestIdle,
                this::hasDataLink));

    sockets.listen(
        address,
        () ->
            new ProtocolDetector(
                handshake,
                silent,
                buildMismatches,
                peer -> new FrameReader(peer, receiver, sockets, streams, watcher),
                clients));
  }

  @Override
  public void send(NodeId to, Traffic traffic, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "a frame of " + traffic + " cannot be " + frame.length + " bytes long");
    }
    Listening now = listening;
    if (now == null) {
      return;
    }
    if (to.equals(handshake.self())) {
      now.receiver().receive(to, traffic, frame);
      return;
    }
    link(now, to, TrafficClass.of(traffic)).send(traffic, frame);
  }

  @Override
  public boolean prepareLink(NodeId to) {
    Listening now = listening;
    if (now == null) {
      return false;
    }
    PeerLink link = link(now, to, TrafficClass.FACTS);
    if (link.isOpen()) {
      return true;
    }
    long due = nextDialNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - due >= 0 && nextDialNanos.compareAndSet(due, nowNanos + NANOS_PER_DIAL)) {
      link.open();
    }
    return false;
  }

  private boolean hasDataLink(NodeId peer) {
    return Stream.of(TrafficClass.FACTS, TrafficClass.COPIES)
        .map(lane -> links.get(new Destination(peer, lane)))
        .anyMatch(link -> link != null && link.isOpen());
  }

  private PeerLink link(Listening now, NodeId to, TrafficClass lane) {
    return links.computeIfAbsent(
        new Destination(to, lane), _ -> new PeerLink(now.shared(), to, lane));
  }

  /**
   * Closes the connections to a process that is gone or evicted, and never resumes them. A machine
   * that loses power resets none, and each would swallow frames meant for its next process, at the
   * price of an epoch.
   */
  public void disconnect(NodeId peer) {
    for (TrafficClass lane : TrafficClass.values()) {
      Optional.ofNullable(links.get(new Destination(peer, lane))).ifPresent(PeerLink::disconnect);
    }
  }

  /** Names a peer that is refused for running another build, if there is one. */
  public Optional<String> obstacle() {
    return buildMismatches.complaint();
  }

  /** Everything written to peers so far, before TLS. */
  public long bytesSent() {
    return bytesSent.sum();
  }

  /** Of the facts that have been written, and have no receipt yet. */
  long retainedBytes() {
    Listening now = listening;
    return now == null ? 0 : now.shared().streams().retainedBytes();
  }

  @Override
  public void close() {
    sockets.close();
  }
}
