package org.accrete.cluster.transport;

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
import org.accrete.base.wire.Codec;
import org.accrete.base.wire.MalformedMessage;
import org.accrete.base.world.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the first bytes of a connection, and replaces itself with a {@link FrameReader} for a
 * peer that knows the cluster's secret, or with the guests' handlers for anything that is not a
 * peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class Reception extends ByteToMessageDecoder {
  private static final int PATIENCE_SECONDS = 30;

  private final Hello own;
  private final OtherBuilds otherBuilds;
  private final Function<NodeId, FrameReader> readers;
  private final Consumer<ChannelPipeline> guests;
  private @Nullable Future<?> deadline;

  Reception(
      Hello own,
      OtherBuilds otherBuilds,
      Function<NodeId, FrameReader> readers,
      Consumer<ChannelPipeline> guests) {
    this.own = own;
    this.otherBuilds = otherBuilds;
    this.readers = readers;
    this.guests = guests;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    deadline =
        context.executor().schedule(() -> context.close(), PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    requireNonNull(deadline).cancel(false);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int start = in.readerIndex();
    if (in.getByte(start) != (byte) (Hello.MAGIC >>> 24)) {
      guests.accept(context.pipeline());
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= Hello.PREFIX_BYTES) {
      int length = in.getUnsignedShort(start + Integer.BYTES);
      if (in.getInt(start) != Hello.MAGIC || length > Hello.MAX_BYTES) {
        throw new MalformedMessage("it is not a node of this version");
      } else if (in.readableBytes() >= Hello.PREFIX_BYTES + length) {
        admit(context, in.skipBytes(Hello.PREFIX_BYTES), length);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FrameReader.hangUp(context, cause);
  }

  private void admit(ChannelHandlerContext context, ByteBuf in, int length) {
    Hello hello = Codec.decode(Hello.class, ByteBufUtil.getBytes(in.readSlice(length)));
    if (!own.sharesSecretWith(hello)) {
      throw new MalformedMessage("it has another cluster's credentials");
    }
    if (!otherBuilds.admits(hello)) {
      in.skipBytes(in.readableBytes());
      context.close();
      return;
    }
    context.pipeline().addLast(readers.apply(hello.sender()));
    context.pipeline().remove(this);
  }
}
