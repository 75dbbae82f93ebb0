package org.accrete.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lets a thread read a connection as if it blocked. The socket is read only when the queue is
 * empty, so the queue never holds more than one read brought.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class BlockingRequestReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final long SILENCE_SECONDS = 60;

  private sealed interface Piece {}

  private record Start(HttpRequest request) implements Piece {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Bytes(byte[] bytes, boolean last) implements Piece {}

  private record Closed() implements Piece {}

  private final BlockingDeque<Piece> pieces = new LinkedBlockingDeque<>();
  private final Channel channel;

  BlockingRequestReader(Channel channel) {
    this.channel = channel;
    channel.config().setAutoRead(false);
    channel.closeFuture().addListener(_ -> pieces.add(new Closed()));
  }

  HttpRequest request() throws IOException, InterruptedException {
    if (next() instanceof Start(HttpRequest request)) {
      return request;
    }
    throw new IOException("no more requests");
  }

  /** The first bytes of a body that has so many. They are left to be read. */
  byte[] peek(int count) throws IOException, InterruptedException {
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    while (next() instanceof Bytes(byte[] bytes, boolean last)) {
      start.writeBytes(bytes);
      if (last || start.size() >= count) {
        byte[] seen = start.toByteArray();
        pieces.addFirst(new Bytes(seen, last));
        return Arrays.copyOf(seen, count);
      }
    }
    throw new IOException("a request was cut short");
  }

  /** Reads a body to its end, and keeps as much of its start as {@code body} holds. */
  void body(byte[] body) throws IOException, InterruptedException {
    long read = 0;
    while (next() instanceof Bytes(byte[] bytes, boolean last)) {
      if (read + bytes.length <= body.length) {
        System.arraycopy(bytes, 0, body, (int) read, bytes.length);
      }
      read += bytes.length;
      if (last) {
        return;
      }
    }
    throw new IOException("a request was cut short");
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject object) {
    if (object.decoderResult().isFailure()) {
      context.close();
    } else if (object instanceof HttpRequest request) {
      pieces.add(new Start(request));
    } else if (object instanceof HttpContent content) {
      boolean last = content instanceof LastHttpContent;
      pieces.add(new Bytes(ByteBufUtil.getBytes(content.content()), last));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private Piece next() throws InterruptedException {
    if (pieces.isEmpty()) {
      channel.read();
    }
    Piece piece = pieces.poll(SILENCE_SECONDS, TimeUnit.SECONDS);
    return piece == null ? new Closed() : piece;
  }
}
