package org.accrete.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.server.transport.ReadLimit;

/**
 * Lets a thread read a connection as if it blocked. The socket is read only when the queue is
 * empty, so the queue never holds more than one read brought. A read is small, unless it is of a
 * body for which there is room.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class BlockingRequestReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final long SILENCE_SECONDS = 60;

  /** A client that sends more requests ahead of their replies loses its connection. */
  private static final int MOST_PIPELINED = 64;

  private sealed interface Piece {}

  private record Start(RequestHeaders request) implements Piece {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Bytes(byte[] bytes, boolean last) implements Piece {}

  private record Closed() implements Piece {}

  private final BlockingDeque<Piece> pieces = new LinkedBlockingDeque<>();
  private final Channel channel;
  private final AtomicInteger unreadRequests = new AtomicInteger();
  private boolean sawChunked;

  BlockingRequestReader(Channel channel) {
    this.channel = channel;

    channel.config().setAutoRead(false);
    channel
        .closeFuture()
        .addListener(_ -> {
          pieces.clear();
          pieces.add(new Closed());
        });
  }

  /** Whether the connection is open, once the event loop has looked at the socket again. */
  boolean isConnected() throws InterruptedException {
    CountDownLatch looked = new CountDownLatch(1);
    try {
      if (pieces.isEmpty()) {
        channel.read();
      }
      // A task that the loop schedules itself runs after its next poll.
      EventLoop loop = channel.eventLoop();
      loop.execute(() -> loop.schedule(looked::countDown, 0, TimeUnit.NANOSECONDS));
    } catch (RejectedExecutionException stopping) {
      return false;
    }
    return looked.await(SILENCE_SECONDS, TimeUnit.SECONDS) && channel.isActive();
  }

  RequestHeaders request() throws IOException, InterruptedException {
    if (next() instanceof Start(RequestHeaders request)) {
      unreadRequests.decrementAndGet();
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
    ReadLimit.allow(channel, body.length);
    while (next() instanceof Bytes(byte[] bytes, boolean last)) {
      if (read + bytes.length <= body.length) {
        System.arraycopy(bytes, 0, body, (int) read, bytes.length);
      }
      read += bytes.length;
      ReadLimit.allow(channel, body.length - read);
      if (last) {
        return;
      }
    }
    throw new IOException("a request was cut short");
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject object) {
    if (sawChunked || !channel.isActive()) {
      return; // Nothing more will be read.
    }
    if (object.decoderResult().isFailure() || unreadRequests.get() > MOST_PIPELINED) {
      context.close();
    } else if (object instanceof HttpRequest request) {
      RequestHeaders headers = RequestHeaders.of(request);
      sawChunked = headers.chunked();
      unreadRequests.incrementAndGet();
      pieces.add(new Start(headers));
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
