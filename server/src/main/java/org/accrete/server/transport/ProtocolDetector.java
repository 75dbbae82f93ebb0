package org.accrete.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the first bytes of a connection, and replaces itself with a {@link FrameReader} for a
 * peer that knows the cluster's secret, or with the clients' handlers for anything that is not a
 * peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final int TIMEOUT_SECONDS = 30;

  private final PeerHandshake own;
  private final AnonymousConnections silent;
  private final BuildMismatches buildMismatches;
  private final Function<NodeId, FrameReader> readers;
  private final Consumer<ChannelPipeline> clients;
  private final long acceptedNanos = System.nanoTime();
  private @Nullable Future<?> deadline;

  ProtocolDetector(
      PeerHandshake own,
      AnonymousConnections silent,
      BuildMismatches buildMismatches,
      Function<NodeId, FrameReader> readers,
      Consumer<ChannelPipeline> clients) {
    this.own = own;
    this.silent = silent;
    this.buildMismatches = buildMismatches;
    this.readers = readers;
    this.clients = clients;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    silent.add(context.channel());
    deadline =
        context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    requireNonNull(deadline).cancel(false);
    silent.remove(context.channel());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int start = in.readerIndex();
    if (in.getByte(start) != (byte) (PeerHandshake.MAGIC >>> 24)) {
      context.channel().attr(TcpTransport.ACCEPTED_NANOS).set(acceptedNanos);
      clients.accept(context.pipeline());
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= PeerHandshake.PREFIX_BYTES) {
      int length = in.getUnsignedShort(start + Integer.BYTES);
      if (in.getInt(start) != PeerHandshake.MAGIC || length > PeerHandshake.MAX_BYTES) {
        throw new MalformedMessage("it is not a node of this version");
      } else if (in.readableBytes() >= PeerHandshake.PREFIX_BYTES + length) {
        admit(context, in.skipBytes(PeerHandshake.PREFIX_BYTES), length);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FrameReader.closeOnError(context, cause);
  }

  private void admit(ChannelHandlerContext context, ByteBuf in, int length) {
    PeerHandshake handshake =
        Codec.decode(PeerHandshake.class, ByteBufUtil.getBytes(in.readSlice(length)));
    if (!own.sharesSecretWith(handshake)) {
      throw new MalformedMessage("it has another cluster's credentials");
    }
    if (!buildMismatches.admits(handshake)) {
      in.skipBytes(in.readableBytes());
      context.close();
      return;
    }
    ReadLimit.allow(context.channel(), Long.MAX_VALUE);
    context.pipeline().addLast(readers.apply(handshake.sender()));
    context.pipeline().remove(this);
  }
}
