package org.accrete.server.process;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Has a thread of its own write the log. That is often a file on a busy disk, and the threads that
 * lead the cluster and answer its heartbeats must never wait for one.
 */
final class AsyncLogHandler extends Handler {
  /** More are dropped. */
  private static final int MOST_LINES = 10_000;

  private final Handler writer;
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MOST_LINES),
          Thread.ofPlatform().name("log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  AsyncLogHandler(Handler writer) {
    this.writer = writer;
  }

  /** A severe line may be the process's last, so it is written at once. */
  @Override
  public void publish(LogRecord line) {
    if (line.getLevel().equals(Level.SEVERE)) {
      writer.publish(line);
    } else {
      thread.execute(() -> writer.publish(line));
    }
  }

  @Override
  public void flush() {
    writer.flush();
  }

  /** Writes what is waiting. The log manager calls this as the process exits. */
  @Override
  public void close() {
    thread.close();
  }
}
