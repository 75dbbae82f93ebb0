package org.accrete.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.core.env.NodeId;
import org.accrete.server.process.ThreadPriority;
import org.accrete.server.security.NodeTls;

/**
 * The event loops, and every socket option. Linux's epoll is used where it is available.
 *
 * <p>One turn of a loop with hundreds of busy links can outlast a heartbeat's timeout. So the
 * urgent lane has a loop to itself, and connections are taken, and clients served, on yet others.
 */
final class Sockets implements AutoCloseable {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** Only a failure's message tells a refusal, and the system writes it in the user's language. */
  private static final String REFUSED =
      EPOLL
          ? String.valueOf(
              Errors.newIOException("", Errors.ERROR_ECONNREFUSED_NEGATIVE).getMessage())
          : "refused";

  private static final int BACKLOG = 4096;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int KEEPALIVE_SECONDS = 30;
  private static final WriteBufferWaterMark WRITE_BUFFER =
      new WriteBufferWaterMark(64 << 10, 256 << 10);

  /**
   * On a small node Netty's default allocator makes and clears a fresh buffer for each large read.
   */
  private static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

  private static final int LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private final EventLoopGroup acceptLoops = loops(named("accept"), LOOPS);
  private final EventLoopGroup urgentLoop = loops(named("urgent"), 1);
  private final EventLoopGroup smallQueryLoop = loops(named("lookups"), 1);
  private final EventLoopGroup bulkLoops = loops(ThreadPriority.lowered(named("network")), LOOPS);
  private final Function<NodeId, String> addresses;
  private final Optional<NodeTls> tls;
  private final int timeoutMultiplier;

  Sockets(Function<NodeId, String> addresses, Optional<NodeTls> tls, int timeoutMultiplier) {
    this.addresses = addresses;
    this.timeoutMultiplier = timeoutMultiplier;
    this.tls = tls;
  }

  private static ThreadFactory named(String name) {
    return new DefaultThreadFactory(name, true);
  }

  private static EventLoopGroup loops(ThreadFactory threads, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, threads, EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** How long a peer that has taken a connection may leave its handshake unanswered. */
  long handshakeTimeoutMillis() {
    return (long) timeoutMultiplier * HANDSHAKE_TIMEOUT_MILLIS;
  }

  EventLoop loopFor(TrafficClass lane) {
    return switch (lane) {
      case URGENT -> urgentLoop.next();
      case SMALL_QUERIES -> smallQueryLoop.next();
      case FACTS, COPIES -> bulkLoops.next();
    };
  }

  /** Where a node listens. It may wait for a name server. */
  InetSocketAddress locate(NodeId node) {
    return resolve(addresses.apply(node));
  }

  static InetSocketAddress resolve(String address) {
    int colon = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, Math.max(0, colon)), Integer.parseInt(address.substring(colon + 1)));
  }

  ChannelFuture dial(
      EventLoop loop, InetSocketAddress address, TrafficClass lane, ChannelHandler handler) {
    Bootstrap dialler =
        new Bootstrap()
            .group(loop)
            .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.ALLOCATOR, BUFFERS)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMultiplier * CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER)
            .handler(secured(true, () -> handler));
    if (EPOLL) {
      dialler.option(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMultiplier * lane.silenceMillis);
    }
    return dialler.connect(address);
  }

  void listen(InetSocketAddress address, Supplier<ChannelHandler> handlers) throws IOException {
    ServerBootstrap server =
        new ServerBootstrap()
            .group(acceptLoops)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new AcceptQueue())
            .childOption(ChannelOption.ALLOCATOR, BUFFERS)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(secured(false, handlers));
    if (EPOLL) {
      server.childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
      server.childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
    }
    ChannelFuture bound = server.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      IOException failure = new BindException(bound.cause().getMessage());
      failure.initCause(bound.cause());
      throw failure;
    }
    if (address.getAddress().isLoopbackAddress() && tls.filter(NodeTls::required).isEmpty()) {
      // By then, peers have given up their handshakes with whoever had the port.
      ForeignConnections.awaitNone(address, Duration.ofMillis(2 * handshakeTimeoutMillis()));
    }
    bound.channel().config().setAutoRead(true);
  }

  /**
   * A link carries frames one way, so Linux would answer each with a packet at once. This holds
   * only until it next has to acknowledge something unasked.
   */
  static void delayAcknowledgements(Channel channel) {
    if (EPOLL && channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }
  }

  /** Tells a refusal from a timeout or a missing route, which say nothing about the process. */
  static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        && String.valueOf(cause.getMessage()).contains(REFUSED);
  }

  @Override
  public void close() {
    for (EventLoopGroup group : List.of(acceptLoops, urgentLoop, smallQueryLoop, bulkLoops)) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private ChannelHandler secured(boolean dialling, Supplier<ChannelHandler> handlers) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setRecvByteBufAllocator(new ReadLimit());
        tls.flatMap(secure -> secure.handler(dialling, BUFFERS))
            .ifPresent(channel.pipeline()::addLast);
        channel.pipeline().addLast(handlers.get());
      }
    };
  }
}
