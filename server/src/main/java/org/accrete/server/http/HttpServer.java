package org.accrete.server.http;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Serves each connection on a thread of its own. They are platform threads because handlers also
 * parse and generate rows, which would hold up every virtual thread behind them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
public final class HttpServer implements AutoCloseable {
  /** Any more are closed at once. */
  private static final int MAX_CONNECTIONS = 1024;

  private final Semaphore connections = new Semaphore(MAX_CONNECTIONS);
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());
  private final RequestHandler handler;
  private final BodyBudget budget;

  /** Request bodies wait in their sockets while {@code bodyBytes} of others are in memory. */
  public HttpServer(RequestHandler handler, long bodyBytes) {
    this.handler = handler;
    budget = new BodyBudget(bodyBytes);
  }

  /** Takes over a connection, after TLS if there is any. */
  public void accept(ChannelPipeline pipeline) {
    if (threads.isShutdown() || !connections.tryAcquire()) {
      pipeline.channel().close();
      return;
    }
    BlockingRequestReader reader = new BlockingRequestReader(pipeline.channel());
    pipeline.addLast(new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(1 << 20)), reader);
    threads.execute(() -> {
      try {
        new HttpConnection(pipeline.channel(), reader, handler, budget).run();
      } finally {
        connections.release();
      }
    });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
