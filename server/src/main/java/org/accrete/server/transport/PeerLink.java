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
import java.util.List;
import java.util.Optional;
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
 * the link gives up, and both report afterwards. A link of facts gives up only if its peer is gone,
 * has been evicted or stays out of reach, since losing them costs an epoch. Until then it dials
 * again, and resumes. Other links give up with each connection or dial. Apart from {@link #send},
 * everything runs on the link's event loop.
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
      FactStreams streams,
      LongAdder bytesSent,
      WriteRateLimiter budget,
      Duration longestIdle,
      Predicate<NodeId> hasDataLink) {}

  /** Since when a link of facts has been failing, with no newer receipt than this. */
  private record Outage(long sinceNanos, Receipt receipt) {}

  private final Shared shared;
  private final NodeId peer;
  private final TrafficClass lane;
  private final EventLoop loop;
  private final SendQueue queue;

  /** Present for the lane of facts. */
  private final @Nullable RetainedFrames retained;

  private final WriteCoalescer coalescer;
  private final AtomicBoolean turnQueued = new AtomicBoolean();
  private final AtomicBoolean overflowed = new AtomicBoolean();
  private final AtomicBoolean relays = new AtomicBoolean();
  private volatile @Nullable Channel channel;
  private boolean dialling;
  private volatile boolean authenticated;
  private boolean carriedFrames;
  private int probesLeft;
  private @Nullable Outage outage;
  private long wroteAtNanos = System.nanoTime();
  private long complainAtNanos = System.nanoTime();

  PeerLink(Shared shared, NodeId peer, TrafficClass lane) {
    this.shared = shared;
    this.peer = peer;
    this.lane = lane;
    this.loop = shared.sockets().loopFor(lane);
    this.queue = new SendQueue(shared.heap());
    this.retained = lane == TrafficClass.FACTS ? shared.streams().to(peer) : null;
    this.coalescer = new WriteCoalescer(loop, () -> onLoop(this::flush));
  }

  void send(Traffic traffic, byte[] frame) {
    if (traffic == Traffic.RELAYED) {
      relays.set(true);
    }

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

  /** Gives up what has been begun, if anything has. The next frame dials afresh. */
  void disconnect() {
    onLoop(() -> {
      if (channel != null || awaitsReceipt()) {
        giveUp();
        // The end of that connection must not give up the frames that are sent meanwhile.
        channel = null;
      }
    });
  }

  private boolean awaitsReceipt() {
    return retained != null && retained.awaitsReceipt();
  }

  private boolean hasUndelivered() {
    return !queue.isEmpty() || awaitsReceipt();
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
    } else if (!dialling && (hasUndelivered() || probesLeft > 0)) {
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
      ByteBuf bytes =
          retained == null
              ? queue.take(open.alloc(), Optional::empty, _ -> {})
              : queue.take(open.alloc(), this::receiptForPeer, retained::add);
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

  private Optional<Receipt> receiptForPeer() {
    return shared
        .streams()
        .takeReceiptFor(peer)
        .map(receipt -> receipt.askingFor(shared.watcher().wantedRestNanos()));
  }

  /**
   * Workers gather their own rows, so links only keep to the budget, and while the workers have
   * time to spare only in a cluster with relays. But a relay gets its frames one sender at a time,
   * so a busy node's link rests after frames that are relayed as bytes. And a peer that is short of
   * time gets the rest that it asks for.
   */
  private void restAfter(int bytes) {
    long longestNanos = shared.watcher().longestRestNanos();
    long askedNanos = shared.streams().restAskedBy(peer, wroteAtNanos);
    if (shared.watcher().limitsPackets()) {
      coalescer.wrote(
          bytes,
          Math.max(askedNanos, shared.budget().spend(wroteAtNanos)),
          relays.getAndSet(false) ? longestNanos : 0);
    } else {
      coalescer.wrote(
          bytes,
          Math.max(askedNanos, longestNanos > 0 ? shared.budget().spendHalf(wroteAtNanos) : 0),
          0);
    }
  }

  private void resolveAndDial() {
    try {
      InetSocketAddress address = shared.sockets().locate(peer);
      onLoop(() -> dial(address));
    } catch (IllegalArgumentException notAnAddress) {
      onLoop(this::ended);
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
          giveUp();
        }
        ended();
      }
    });
  }

  private void connected(Channel open) {
    authenticated = false;
    channel = open;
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
      open.pipeline()
          .addLast(
              new DiallerHandshake(
                  shared.handshake(),
                  peer,
                  shared.sockets().handshakeTimeoutMillis(),
                  () -> greeted(open)));
    }
  }

  private void greeted(Channel open) {
    RetainedFrames stream = retained;
    if (stream == null) {
      begin(open);
    } else {
      open.pipeline()
          .addLast(
              new ReceiptReader(
                  stream,
                  shared.sockets().handshakeTimeoutMillis(),
                  answer -> resume(open, stream, answer)));
    }
    open.pipeline().addLast(new Events());
  }

  private void resume(Channel open, RetainedFrames stream, Receipt answer) {
    if (open.equals(channel)) {
      Optional<List<SendQueue.Queued>> missing = stream.resume(answer);
      queue.putBack(missing.orElse(List.of()));
      if (missing.isEmpty()) {
        reportBreak();
      }
      wroteAtNanos = System.nanoTime();
      begin(open);
    }
  }

  private void begin(Channel open) {
    if (open.equals(channel) && open.isOpen()) {
      authenticated = true;
      scheduleFlush();
    }
  }

  /**
   * Joining, probing and loading dial nodes that are not neighbours, and those links would add up
   * to a full mesh. The system still delivers what was written. If facts have no receipt by now, a
   * new connection finds out what became of them. A peer that is sent data is probed every few
   * seconds, so its urgent link stays open for as long.
   */
  private void retireIfIdle(Channel open) {
    if (!open.equals(channel)
        || !queue.isEmpty()
        || System.nanoTime() - wroteAtNanos <= lane.idleNanos(shared.longestIdle())) {
      return;
    }
    if (awaitsReceipt()) {
      if (authenticated) {
        open.close();
      }
    } else if (!shared.watcher().isNeighbour(peer)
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
    channel = null;
    if (!mayResume()) {
      giveUp();
    }
    carriedFrames = false;
    dialling = true;
    loop.schedule(this::mayDial, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A starved peer may be too slow to answer, and nothing has been lost yet. */
  private boolean mayResume() {
    if (retained == null) {
      return false;
    }
    if (!hasUndelivered()) {
      outage = null;
      return true;
    }
    Receipt last = retained.lastReceipt();
    if (outage == null || !outage.receipt().equals(last)) {
      outage = new Outage(System.nanoTime(), last);
    }
    return System.nanoTime() - outage.sinceNanos() < shared.longestIdle().toNanos();
  }

  private void giveUp() {
    boolean lostWritten = retained == null ? carriedFrames : retained.abandon();
    boolean lostQueued = queue.clear();
    outage = null;
    authenticated = false;
    carriedFrames = false;
    Optional.ofNullable(channel).ifPresent(Channel::close);
    if (lostWritten || lostQueued) {
      reportBreak();
    }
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

    /** A peer sends nothing after the handshake, but receipts for facts. */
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
