package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/** Copies a peer's bytes, once, from the socket's buffers into frames, and hands each one on. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  private static final System.Logger LOG = System.getLogger(FrameReader.class.getName());

  private final NodeId peer;
  private final Network.Receiver receiver;
  private final Sockets sockets;
  private final FactStreams streams;
  private final LinkListener watcher;
  private final byte[] header = new byte[FrameHeader.BYTES];
  private byte[] filling = header;

  /** Present while its frame is being filled. */
  private @Nullable FrameHeader announced;

  private int filled;

  /** The loop that the connection belongs on, once that is known. */
  private @Nullable EventLoop home;

  /** Present once the dialler has opened a stream of facts. */
  private @Nullable IncomingStream stream;

  FrameReader(
      NodeId peer,
      Network.Receiver receiver,
      Sockets sockets,
      FactStreams streams,
      LinkListener watcher) {
    this.streams = streams;
    this.watcher = watcher;
    this.peer = peer;
    this.receiver = receiver;
    this.sockets = sockets;
  }

  /** Closes one connection. Its sender sees that, and resumes its facts or reports a loss. */
  static void closeOnError(ChannelHandlerContext context, Throwable cause) {
    if (context.channel().isOpen() && !(cause instanceof IOException)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "closing the connection with {0}: {1}",
          context.channel().remoteAddress(),
          cause);
    }
    context.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    while (context.channel().isOpen() && (in.isReadable() || filled == filling.length)) {
      int count = Math.min(in.readableBytes(), filling.length - filled);
      in.readBytes(filling, filled, count);
      filled += count;
      if (filled == filling.length) {
        takeFilled(context);
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (stream != null && watcher.longestRestNanos() > 0) {
      Sockets.delayAcknowledgements(context.channel());
    }
    context.fireChannelReadComplete();
  }

  private void takeFilled(ChannelHandlerContext context) {
    FrameHeader ofFrame = announced;
    if (ofFrame == null) {
      announced = FrameHeader.decode(header);
      filling = new byte[announced.length()];
      filled = 0;
      return;
    }
    byte[] frame = filling;
    ofFrame.verify(frame);
    announced = null;
    filling = header;
    filled = 0;
    Traffic traffic = ofFrame.traffic();
    if (traffic == null) {
      takeReceipt(context, Receipt.decode(frame));
    } else if (stream == null || stream.count(context.channel(), frame.length)) {
      deliver(context, traffic, frame);
    } else {
      context.close();
    }
  }

  private void takeReceipt(ChannelHandlerContext context, Receipt receipt) {
    if (stream == null) {
      stream = streams.resume(peer, receipt, context.channel());
    } else {
      streams.confirm(peer, receipt);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnError(context, cause);
  }

  /**
   * A connection's first frame shows its lane, and so the loop that it belongs on. Frames that may
   * wait for a disk are always delivered there, since the first loop also takes all new
   * connections.
   */
  private void deliver(ChannelHandlerContext context, Traffic traffic, byte[] frame) {
    TrafficClass lane = TrafficClass.of(traffic);
    if (home == null) {
      EventLoop loop = sockets.loopFor(lane);
      home = loop;
      Channel channel = context.channel();
      channel.deregister().addListener(_ -> loop.register(channel));
    }
    if (!lane.mayWait() || home.inEventLoop()) {
      handOn(context, traffic, frame);
    } else {
      home.execute(() -> handOn(context, traffic, frame));
    }
  }

  /** A frame of facts has been counted and will not come again, so its failure is reported here. */
  private void handOn(ChannelHandlerContext context, Traffic traffic, byte[] frame) {
    try {
      receiver.receive(peer, traffic, frame);
    } catch (RuntimeException | Error failure) {
      if (traffic.travelsWithFacts()) {
        watcher.linkBroken(peer, true);
      }
      closeOnError(context, failure);
    }
  }
}
