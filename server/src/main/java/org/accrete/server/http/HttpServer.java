package org.accrete.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.accrete.core.query.Ledger;
import org.accrete.server.transport.AnonymousConnections;

/**
 * Serves each connection on a thread of its own. They are platform threads because handlers also
 * parse and generate rows, which would hold up every virtual thread behind them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
public final class HttpServer implements AutoCloseable {
  static final int MOST_WITH_TOKENS = 1024;

  private static final int MOST_ANONYMOUS = 512;
  private static final int MOST_WITHOUT_THREADS = 512;

  /** What the connections of a node share. */
  record Limits(AnonymousConnections anonymous, Ledger connections) {}

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());
  private final RequestHandler handler;
  private final boolean insecurePlaintext;
  private final Limits limits = new Limits(new AnonymousConnections(MOST_ANONYMOUS), new Ledger());

  private final ThreadStarter starter = new ThreadStarter(MOST_WITHOUT_THREADS);

  public HttpServer(RequestHandler handler, boolean insecurePlaintext) {
    this.insecurePlaintext = insecurePlaintext;
    this.handler = handler;

    threads.execute(starter::run);
  }

  /** Takes over a connection, after TLS if there is any. */
  public void accept(ChannelPipeline pipeline) {
    if (threads.isShutdown()) {
      pipeline.channel().close();
      return;
    }
    BlockingRequestReader reader = new BlockingRequestReader(pipeline.channel());
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxChunkSize(1 << 20)
            .setHeadersFactory(RequestHeaders.BOUNDED)
            .setTrailersFactory(RequestHeaders.BOUNDED);
    pipeline.addLast(new HttpServerCodec(decoding), reader);
    Channel channel = pipeline.channel();
    starter.submit(() -> start(channel, reader));
  }

  private void start(Channel channel, BlockingRequestReader reader) {
    try {
      limits.anonymous().add(channel);
      boolean wholeTokens = insecurePlaintext || channel.pipeline().get(SslHandler.class) != null;
      threads.execute(new HttpConnection(channel, reader, handler, limits, wholeTokens)::run);
    } catch (RejectedExecutionException | OutOfMemoryError _) {
      // The node is closing, or the system has no thread to give. The client asks again.
      channel.close();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
