package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.NodeId;

/**
 * Answers other nodes' reads, on a thread of its own. The thread that brings the frames also brings
 * the leader every query's outcome, so it must never wait for a disk.
 */
final class RowServer implements Agent {
  private static final int READS_PER_STEP = 64;

  /** Further reads are dropped, and their senders ask another holder. */
  private static final int MOST_WAITING = 1_024;

  private final FusedContext context;
  private final StoredRowReader reader;
  private final Mailbox mailbox = new Mailbox();
  private final Semaphore places = new Semaphore(MOST_WAITING);

  RowServer(FusedContext context) {
    this.context = context;
    reader = new StoredRowReader(context);
    mailbox.open(context.scheduler(), "row-server", this);
  }

  @Override
  public int step() {
    reader.closeOldFiles();
    return mailbox.run(READS_PER_STEP);
  }

  /** Safe for any thread. */
  void serve(NodeId from, List<FusedMessage.Read> reads) {
    List<FusedMessage.Read> taken = reads.stream().filter(_ -> places.tryAcquire()).toList();
    if (!taken.isEmpty()) {
      mailbox.execute(() -> reply(from, answer(from, taken)));
    }
  }

  /** Gives the replies that need not wait for storage to open a file. */
  private List<FusedMessage.Reply> answer(NodeId from, List<FusedMessage.Read> reads) {
    List<FusedMessage.Reply> replies = new ArrayList<>();
    for (FusedMessage.Read read : reads) {
      var located = reader.locate(read);
      if (located.stream().allMatch(Future::isDone)) {
        replies.add(reader.answer(read, located));
        continue;
      }
      var _ =
          CompletableFuture.allOf(located.toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(() -> reply(from, List.of(reader.answer(read, located))), mailbox);
    }
    return replies;
  }

  private void reply(NodeId to, List<FusedMessage.Reply> replies) {
    places.release(replies.size());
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
