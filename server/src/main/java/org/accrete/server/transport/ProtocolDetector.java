package org.accrete.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the first bytes of a connection, and replaces itself with a {@link FrameReader} for a
 * peer that knows the cluster's secret, or with the clients' handlers for anything that is not a
 * peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final int TIMEOUT_SECONDS = 30;

  private record Opening(PeerHandshake.Hello hello, PeerHandshake.Challenge challenge) {}

  private final PeerHandshake own;
  private final AnonymousConnections silent;
  private final BuildMismatches buildMismatches;
  private final Function<NodeId, FrameReader> readers;
  private final Consumer<ChannelPipeline> clients;

  private @Nullable Future<?> deadline;
  private @Nullable Opening opening;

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
    if (!context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (opening != null) {
      Opening begun = opening;
      PeerHandshake.decode(PeerHandshake.Response.class, in)
          .ifPresent(response -> admit(context, in, begun, response));
    } else if (in.getByte(in.readerIndex()) != (byte) (PeerHandshake.MAGIC >>> 24)) {

      clients.accept(context.pipeline());
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= Integer.BYTES
        && in.getInt(in.readerIndex()) == PeerHandshake.PLAIN_MAGIC) {
      PeerHandshake.decode(PeerHandshake.PLAIN_MAGIC, PeerHandshake.PlainHello.class, in)
          .ifPresent(hello -> refuse(context, hello));
    } else {
      PeerHandshake.decode(PeerHandshake.Hello.class, in)
          .ifPresent(hello -> challenge(context, hello));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FrameReader.closeOnError(context, cause);
  }

  private void refuse(ChannelHandlerContext context, PeerHandshake.PlainHello hello) {
    own.verify(hello);
    buildMismatches.refuse(hello.sender(), hello.build());
    context.close();
  }

  private void challenge(ChannelHandlerContext context, PeerHandshake.Hello hello) {
    PeerHandshake.Challenge challenge = own.challenge(hello, context.channel().localAddress());
    opening = new Opening(hello, challenge);
    context.writeAndFlush(
        PeerHandshake.encode(PeerHandshake.Challenge.class, challenge), context.voidPromise());
  }

  private void admit(
      ChannelHandlerContext context, ByteBuf in, Opening begun, PeerHandshake.Response response) {
    own.verify(begun.hello(), begun.challenge(), response);
    if (!buildMismatches.admits(begun.hello())) {
      in.skipBytes(in.readableBytes());
      context.close();
      return;
    }
    ReadLimit.allow(context.channel(), Long.MAX_VALUE);
    context.pipeline().addLast(readers.apply(begun.hello().sender()));
    context.pipeline().remove(this);
  }
}
