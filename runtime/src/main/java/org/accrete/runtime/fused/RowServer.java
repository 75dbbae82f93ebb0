package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.NodeId;

/**
 * Answers other nodes' reads. A recursion waits for it once for each round trip, and waking a
 * thread takes longer than a read, so it works on the thread that brings the frame. Its own thread
 * only takes the reads whose files storage has yet to open, and closes files.
 */
final class RowServer implements Agent {
  private static final int READS_PER_STEP = 64;

  /** Further reads that would have to wait are dropped, and their senders ask another holder. */
  private static final int MOST_WAITING = 1_024;

  private final FusedContext context;
  private final StoredRowReader reader;
  private final Mailbox mailbox = new Mailbox();
  private int waiting;

  RowServer(FusedContext context) {
    this.context = context;
    reader = new StoredRowReader(context);
    mailbox.open(context.scheduler(), "row-server", this);
  }

  @Override
  public synchronized int step() {
    reader.closeOldFiles();
    return mailbox.run(READS_PER_STEP);
  }

  /** Safe for any thread. */
  void serve(NodeId from, List<FusedMessage.Read> reads) {
    reply(from, answer(from, reads));
  }

  /** Gives the replies that need not wait. */
  private synchronized List<FusedMessage.Reply> answer(NodeId from, List<FusedMessage.Read> reads) {
    if (!reader.hasOpenFiles()) {
      // So that its thread sets itself a time to close them.
      mailbox.execute(() -> {});
    }
    List<FusedMessage.Reply> replies = new ArrayList<>();
    for (FusedMessage.Read read : reads) {
      var located = reader.locate(read);
      if (located.stream().allMatch(Future::isDone)) {
        replies.add(reader.answer(read, located));
        continue;
      } else if (waiting == MOST_WAITING) {
        continue;
      }
      waiting++;
      var _ =
          CompletableFuture.allOf(located.toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(
                  () -> {
                    waiting--;
                    reply(from, List.of(reader.answer(read, located)));
                  },
                  mailbox);
    }
    return replies;
  }

  private void reply(NodeId to, List<FusedMessage.Reply> replies) {

    if (!replies.isEmpty()) {
      context.send(to, new FusedMessage.Replies(replies));
    }
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public synchronized long maxSleepNanos() {
    return reader.maxSleepNanos();
  }
}
