package org.accrete.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The dialler's side of a stream of facts: it asks where to resume, and then reads receipts. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class ReceiptReader extends ByteToMessageDecoder {
  private final RetainedFrames retained;
  private final long timeoutMillis;
  private final Consumer<Receipt> onAnswer;
  private @Nullable Future<?> deadline;
  private boolean isAnswered;

  ReceiptReader(RetainedFrames retained, long timeoutMillis, Consumer<Receipt> onAnswer) {
    this.retained = retained;
    this.timeoutMillis = timeoutMillis;
    this.onAnswer = onAnswer;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    deadline =
        context.executor().schedule(() -> context.close(), timeoutMillis, TimeUnit.MILLISECONDS);
    context.writeAndFlush(
        retained.lastReceipt().writeTo(context.alloc().ioBuffer(Receipt.BYTES)),
        context.voidPromise());
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    requireNonNull(deadline).cancel(false);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (!context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= Receipt.BYTES) {
      Receipt receipt = Receipt.readFrom(in);
      if (isAnswered) {
        retained.confirm(receipt);
      } else {
        isAnswered = true;
        requireNonNull(deadline).cancel(false);
        onAnswer.accept(receipt);
      }
    }
  }
}
