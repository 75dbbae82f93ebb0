package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.NodeId;

/**
 * Answers other nodes' reads. It has a thread of its own, since a recursion waits for it once for
 * each hop, and so must never find it behind a worker's step or another query's joins.
 */
final class RowServer implements Agent {
  private static final int FRAMES_PER_STEP = 64;

  /** Further frames are dropped, and their senders ask another holder. */
  private static final int MOST_WAITING = 1_024;

  private final FusedContext context;
  private final StoredRowReader reader;
  private final Mailbox mailbox = new Mailbox();
  private final AtomicInteger waiting = new AtomicInteger();

  RowServer(FusedContext context) {
    this.context = context;
    reader = new StoredRowReader(context);
    mailbox.open(context.scheduler(), "row-server", this);
  }

  /** Safe for any thread. */
  void offer(NodeId from, List<FusedMessage.Read> reads) {
    if (waiting.get() < MOST_WAITING) {
      waiting.incrementAndGet();
      mailbox.execute(() -> serve(from, reads));
    }
  }

  @Override
  public int step() {
    reader.closeOldFiles();
    return mailbox.run(FRAMES_PER_STEP);
  }

  private void serve(NodeId from, List<FusedMessage.Read> reads) {
    List<FusedMessage.Reply> replies = new ArrayList<>();
    for (FusedMessage.Read read : reads) {
      var located = reader.locate(read);
      if (located.stream().allMatch(Future::isDone)) {
        replies.add(reader.answer(read, located));
        continue;
      }
      waiting.incrementAndGet();
      var _ =
          CompletableFuture.allOf(located.toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(() -> reply(from, List.of(reader.answer(read, located))), mailbox);
    }
    reply(from, replies);
  }

  private void reply(NodeId to, List<FusedMessage.Reply> replies) {
    waiting.decrementAndGet();
    if (!replies.isEmpty()) {
      context.send(to, new FusedMessage.Replies(replies));
    }
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public long maxSleepNanos() {
    return reader.maxSleepNanos();
  }
}
