package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.logging.Logger;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one lane to one peer, through any number of connections.
 *
 * <p>Invariant: every frame but a shed one of a part or a checkpoint is either delivered once or
 * followed by {@link LinkListener#linkBroken}. Frames are lost only when the queue refuses them or
 * a connection or a dial ends, and both report afterwards. Facts outlast failed dials for a while,
 * since losing them costs an epoch. Apart from {@link #send}, everything runs on the link's event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class PeerLink {
  private static final Logger LOG = Logger.getLogger(PeerLink.class.getName());
  private static final long NANOS_BETWEEN_COMPLAINTS = 10_000_000_000L;
  private static final long REDIAL_MILLIS = 25;

  /** A dying process may close its connections before its port, so one try is not enough. */
  private static final int PROBES = 2;

  /** So that one busy link does not keep its loop from the others. */
  private static final int WRITES_PER_TURN = 8;

  /** What the links of a node share. */
  record Shared(
      Sockets sockets,
      PeerHandshake handshake,
      LinkListener watcher,
      HeapBudget heap,
      LongAdder bytesSent,
      WriteRateLimiter budget,
      Duration longestIdle,
      Predicate<NodeId> hasDataLink) {}

  private final Shared shared;
  private final NodeId peer;
  private final TrafficClass lane;
  private final EventLoop loop;
  private final SendQueue queue;
  private final WriteCoalescer coalescer;
  private final AtomicBoolean turnQueued = new AtomicBoolean();
  private final AtomicBoolean overflowed = new AtomicBoolean();
  private volatile @Nullable Channel channel;
  private boolean dialling;
  private volatile boolean authenticated;
  private boolean carriedFrames;
  private int probesLeft;
  private OptionalLong failingSinceNanos = OptionalLong.empty();
  private long wroteAtNanos = System.nanoTime();
  private long complainAtNanos = System.nanoTime();

  PeerLink(Shared shared, NodeId peer, TrafficClass lane) {
    this.shared = shared;
    this.peer = peer;
    this.lane = lane;
    this.loop = shared.sockets().loopFor(lane);
    this.queue = new SendQueue(shared.heap());
    this.coalescer = new WriteCoalescer(loop, () -> onLoop(this::flush));
  }

  void send(Traffic traffic, byte[] frame) {

    if (!queue.offer(traffic, frame) && !SendQueue.isSheddable(traffic)) {
      overflowed.set(true);
    }
    scheduleFlush();
    if (!queue.isSmall()) {
      coalescer.end();
    }
  }

  /** Safe for any thread. */
  boolean isOpen() {
    return channel != null && authenticated;
  }

  /** Dials once, though no frame waits. If that fails, nothing has been lost. */
  void open() {
    onLoop(() -> {
      if (channel == null && !dialling) {
        probesLeft = Math.max(probesLeft, 1);
        scheduleFlush();
      }
    });
  }

  /** Ends the connection, if there is one. The next frame dials afresh. */
  void disconnect() {
    onLoop(() -> Optional.ofNullable(channel).ifPresent(Channel::close));
  }

  private void scheduleFlush() {
    if (!turnQueued.getAndSet(true)) {
      onLoop(this::flush);
    }
  }

  private void flush() {
    if (queue.isSmall() && !queue.isEmpty() && coalescer.isDelaying()) {
      return;
    }
    turnQueued.set(false);
    if (overflowed.getAndSet(false)) {
      complainOfOverflow();
      reportBreak();
    }
    if (channel != null) {
      if (authenticated) {
        write(channel);
      }
    } else if (!dialling && (!queue.isEmpty() || probesLeft > 0)) {
      dialling = true;
      probesLeft = Math.max(0, probesLeft - 1);
      Thread.startVirtualThread(this::resolveAndDial);
    }
  }

  private void complainOfOverflow() {
    if (System.nanoTime() - complainAtNanos >= 0) {
      complainAtNanos = System.nanoTime() + NANOS_BETWEEN_COMPLAINTS;
      LOG.warning("frames for " + peer + " were dropped: it, or the network, is not keeping up");
    }
  }

  private void write(Channel open) {
    for (int i = 0; i < WRITES_PER_TURN && open.isWritable() && !queue.isEmpty(); i++) {
      ByteBuf bytes = queue.take(open.alloc());
      carriedFrames = true;
      wroteAtNanos = System.nanoTime();
      if (lane == TrafficClass.FACTS) {
        restAfter(bytes.readableBytes());
      }
      shared.bytesSent().add(bytes.readableBytes());
      open.writeAndFlush(bytes, open.voidPromise());
    }
    if (open.isWritable() && !queue.isEmpty()) {
      scheduleFlush();
    }
  }

  /**
   * While the workers have time to spare, a query is waiting for hops. Then facts are held back
   * only in a cluster with so many links that their packets would take the processors, and only for
   * the budget.
   */
  private void restAfter(int bytes) {
    long longestNanos = shared.watcher().longestRestNanos();
    if (shared.watcher().limitsPackets()) {
      coalescer.wrote(bytes, shared.budget().spend(wroteAtNanos), longestNanos);
    } else {
      coalescer.wrote(bytes, longestNanos > 0 ? shared.budget().spendHalf(wroteAtNanos) : 0, 0);
    }
  }

  private void resolveAndDial() {
    try {
      InetSocketAddress address = shared.sockets().locate(peer);
      onLoop(() -> dial(address));
    } catch (IllegalArgumentException notAnAddress) {
      onLoop(this::dialFailed);
    }
  }

  private void dial(InetSocketAddress address) {
    ChannelFuture attempt =
        shared.sockets().dial(loop, address, lane, new ChannelInboundHandlerAdapter());
    attempt.addListener(_ -> {
      if (attempt.isSuccess()) {
        connected(attempt.channel());
      } else {
        probesLeft = 0;
        if (Sockets.isRefusal(attempt.cause())) {
          shared.watcher().peerRefused(peer);
          ended();
        } else {
          dialFailed();
        }
      }
    });
  }

  /** A starved peer may be too slow to answer, and nothing has been lost yet. */
  private void dialFailed() {
    long now = System.nanoTime();
    failingSinceNanos = OptionalLong.of(failingSinceNanos.orElse(now));
    if (lane == TrafficClass.FACTS
        && !queue.isEmpty()
        && !loop.isShuttingDown()
        && now - failingSinceNanos.getAsLong() < shared.longestIdle().toNanos()) {
      loop.schedule(this::mayDial, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      ended();
    }
  }

  private void connected(Channel open) {
    authenticated = false;
    channel = open;
    failingSinceNanos = OptionalLong.empty();
    dialling = false;

    long idleNanos = lane.idleNanos(shared.longestIdle());
    Future<?> check =
        loop.scheduleWithFixedDelay(
            () -> retireIfIdle(open), idleNanos, idleNanos / 2, TimeUnit.NANOSECONDS);
    open.closeFuture()
        .addListener(_ ->
            onLoop(() -> {
              check.cancel(false);

              if (open.equals(channel)) {
                ended();
              }
            }));
    if (open.isActive()) {
      Runnable begin =
          () -> {
            open.pipeline().addLast(new Events());
            if (open.equals(channel)) {
              authenticated = true;
              scheduleFlush();
            }
          };
      open.pipeline()
          .addLast(
              new DiallerHandshake(
                  shared.handshake(), peer, shared.sockets().handshakeTimeoutMillis(), begin));
    }
  }

  /**
   * Joining, probing and loading dial nodes that are not neighbours, and those links would add up
   * to a full mesh. The system still delivers what was written, and by now a connection with
   * unacknowledged facts has failed. A peer that is sent data is probed every few seconds, so its
   * urgent link stays open for as long.
   */
  private void retireIfIdle(Channel open) {
    if (open.equals(channel)
        && queue.isEmpty()
        && System.nanoTime() - wroteAtNanos > lane.idleNanos(shared.longestIdle())
        && !shared.watcher().isNeighbour(peer)
        && !(lane == TrafficClass.URGENT && shared.hasDataLink().test(peer))) {
      channel = null;
      carriedFrames = false;
      open.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  /** After a connection that was in use, dials again unasked to learn whether the peer has died. */
  private void ended() {
    if (loop.isShuttingDown()) {
      return;
    }
    probesLeft = carriedFrames ? PROBES : probesLeft;
    failingSinceNanos = OptionalLong.empty();
    boolean lostFrames = queue.clear() || carriedFrames;
    channel = null;
    carriedFrames = false;
    dialling = true;

    if (lostFrames) {
      reportBreak();
    }
    loop.schedule(this::mayDial, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void reportBreak() {
    shared.watcher().linkBroken(peer, lane == TrafficClass.FACTS);
  }

  private void mayDial() {
    dialling = false;
    scheduleFlush();
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException closed) {
      // The node is stopping, and its frames no longer matter.
    }
  }

  private final class Events extends ChannelInboundHandlerAdapter {
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      scheduleFlush();
    }

    /** A peer sends nothing after the handshake. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object answer) {
      ReferenceCountUtil.release(answer);
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
