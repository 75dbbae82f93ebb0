package org.accrete.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/** The dialler's side of a {@link PeerHandshake}. A listener that fails it is sent no frame. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class DiallerHandshake extends ByteToMessageDecoder {
  private final PeerHandshake own;
  private final PeerHandshake.Hello hello;
  private final NodeId peer;
  private final long timeoutMillis;
  private final Runnable onSuccess;
  private @Nullable Future<?> deadline;

  DiallerHandshake(PeerHandshake own, NodeId peer, long timeoutMillis, Runnable onSuccess) {
    this.own = own;
    this.hello = own.hello();
    this.peer = peer;
    this.timeoutMillis = timeoutMillis;
    this.onSuccess = onSuccess;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    deadline =
        context.executor().schedule(() -> context.close(), timeoutMillis, TimeUnit.MILLISECONDS);
    context.writeAndFlush(
        PeerHandshake.encode(PeerHandshake.Hello.class, hello), context.voidPromise());
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    requireNonNull(deadline).cancel(false);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    PeerHandshake.decode(PeerHandshake.Challenge.class, in)
        .map(challenge -> own.respond(hello, challenge, peer, context.channel().remoteAddress()))
        .ifPresent(response -> {
          context.writeAndFlush(
              PeerHandshake.encode(PeerHandshake.Response.class, response), context.voidPromise());
          context.pipeline().remove(this);
          onSuccess.run();
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FrameReader.closeOnError(context, cause);
  }
}
