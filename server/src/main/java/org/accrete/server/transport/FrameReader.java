package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.MalformedMessage;

/** Copies a peer's bytes, once, from the socket's buffers into frames, and hands each one on. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  private static final System.Logger LOG = System.getLogger(FrameReader.class.getName());
  private static final List<Traffic> TRAFFICS = List.of(Traffic.values());

  private final NodeId peer;
  private final Network.Receiver receiver;
  private final Sockets sockets;
  private final byte[] header = new byte[PeerHandshake.FRAME_HEADER_BYTES];
  private byte[] filling = header;
  private boolean inBody;
  private int filled;
  private boolean moved;

  FrameReader(NodeId peer, Network.Receiver receiver, Sockets sockets) {
    this.peer = peer;
    this.receiver = receiver;
    this.sockets = sockets;
  }

  /** Closes one connection. Its sender sees that, and reports the frames as lost. */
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
        byte[] full = filling;
        filling = inBody ? header : emptyFrame();
        inBody = !inBody;
        filled = 0;
        if (!inBody) {
          deliver(context.channel(), TRAFFICS.get(header[Integer.BYTES]), full);
        }
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnError(context, cause);
  }

  /** A connection's first frame shows its lane, and so the loop that it belongs on. */
  private void deliver(Channel channel, Traffic traffic, byte[] frame) {
    receiver.receive(peer, traffic, frame);
    if (!moved) {
      moved = true;
      channel
          .deregister()
          .addListener(_ -> sockets.loopFor(TrafficClass.of(traffic)).register(channel));
    }
  }

  private byte[] emptyFrame() {
    int length = ByteBuffer.wrap(header).getInt();
    int traffic = header[Integer.BYTES];
    if (length < 0
        || length > Network.MAX_FRAME_BYTES
        || traffic < 0
        || traffic >= TRAFFICS.size()) {
      throw new MalformedMessage("there is no frame of " + length + " bytes and kind " + traffic);
    }
    return new byte[length];
  }
}
