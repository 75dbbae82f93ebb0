package org.accrete.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Empties the system's backlog, which is first come, first served, and has the newest and the
 * oldest connection set up in turn. Accepting costs far less than setting up, so a client that
 * comes after a burst does not wait for all of it. Beyond its bound, the oldest go on at once.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class AcceptQueue extends ChannelInboundHandlerAdapter {
  private static final int CAPACITY = 1024;

  /** One for each loop that serves clients, on the largest node. */
  private static final int BATCH = 4;

  private final Deque<Channel> waiting = new ArrayDeque<>();
  private boolean settingUp;
  private long accepted;

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    accepted++;
    waiting.add((Channel) connection);
    if (waiting.size() > CAPACITY) {
      context.fireChannelRead(waiting.removeFirst());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    setUpNext(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    waiting.forEach(connection -> connection.unsafe().closeForcibly());
    waiting.clear();
  }

  private void setUpNext(ChannelHandlerContext context) {
    if (settingUp || waiting.isEmpty() || context.executor().isShuttingDown()) {
      return;
    }
    settingUp = true;
    CompletableFuture<?>[] batch = new CompletableFuture<?>[Math.min(BATCH, waiting.size())];
    for (int i = 0; i < batch.length; i++) {
      batch[i] = setUp(context, i % 2 == 0 ? waiting.removeLast() : waiting.removeFirst());
    }
    CompletableFuture.allOf(batch)
        .thenRunAsync(() -> goOnOnceTheBacklogIsEmpty(context), context.executor());
  }

  private static CompletableFuture<Boolean> setUp(ChannelHandlerContext context, Channel next) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    next.pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                afterNextReads(channel.eventLoop(), () -> done.complete(true));
              }
            });
    context.fireChannelRead(next);
    return done;
  }

  /** With epoll, Netty accepts one connection in each turn of the loop. */
  private void goOnOnceTheBacklogIsEmpty(ChannelHandlerContext context) {
    long before = accepted;
    afterNextReads(
        context.executor(),
        () -> {
          if (accepted > before && waiting.size() < CAPACITY) {
            goOnOnceTheBacklogIsEmpty(context);
          } else {
            settingUp = false;
            setUpNext(context);
          }
        });
  }

  /** The loop polls before a task that is due, but not before one that falls due as it looks. */
  private static void afterNextReads(EventExecutor loop, Runnable task) {
    loop.schedule(task, 0, TimeUnit.NANOSECONDS);
  }
}
