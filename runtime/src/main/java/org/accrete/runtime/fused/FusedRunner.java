package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.LruMap;
import org.accrete.runtime.port.FusedOutcome;

/** The thread on which a node's small queries take turns. */
final class FusedRunner implements Agent {
  private static final int MESSAGES_PER_STEP = 256;

  /**
   * A leader orders fewer. Further ones, as from leaders that have been replaced, are turned away.
   */
  private static final int MOST_ATTEMPTS = 32;

  /** The plans that were used last are kept, in this fraction of the heap. */
  private static final int HEAP_PER_PLANS = 32;

  private static final long AWAITING_SLEEP_NANOS = 20_000_000;

  private record Running(NodeId leader, long id, FusedAttempt attempt) {}

  private final FusedContext context;
  private final StoredRowReader reader;
  private final RowClient client;
  private final Mailbox mailbox = new Mailbox();
  private final LruMap<Long, PreparedPlan> plans;
  private final List<Running> running = new ArrayList<>();

  FusedRunner(FusedContext context) {
    this.context = context;
    reader = new StoredRowReader(context);
    client = new RowClient(context, reader);
    plans = new LruMap<>(context.limits().heapBytes() / HEAP_PER_PLANS);
    mailbox.open(context.scheduler(), "small-queries", this);
  }

  /** Safe for any thread. */
  void offer(NodeId from, FusedMessage.Run run) {
    mailbox.execute(() -> begin(from, run));
  }

  /** Safe for any thread. */
  void offer(NodeId from, FusedMessage.Replies replies) {
    mailbox.execute(() -> replies.replies().forEach(reply -> client.receive(from, reply)));
  }

  /** Runs a short task, sooner than the threads that large queries keep busy would. */
  void execute(Runnable task) {
    mailbox.execute(task);
  }

  @Override
  public int step() {
    return mailbox.run(MESSAGES_PER_STEP) + stepAttempts();
  }

  private int stepAttempts() {
    int work = 0;
    for (Iterator<Running> each = running.iterator(); each.hasNext(); ) {
      Running next = each.next();
      if (next.attempt.isRunnable()) {
        work++;
        next.attempt
            .step()
            .ifPresent(outcome -> {
              context.send(next.leader, new FusedMessage.Ended(next.id, outcome));
              next.attempt.close();
              each.remove();
            });
      }
    }
    client.flush();
    reader.closeOldFiles();
    return work;
  }

  private void begin(NodeId leader, FusedMessage.Run run) {
    run.plan()
        .map(PreparedPlan::new)
        .ifPresent(plan -> plans.put(run.order().plan(), plan, plan.heapBytes));
    Optional<PreparedPlan> plan = plans.find(run.order().plan());
    if (plan.isEmpty()) {
      context.send(leader, new FusedMessage.LacksPlan(run.id()));
    } else if (running.size() == MOST_ATTEMPTS) {
      context.send(leader, new FusedMessage.Ended(run.id(), new FusedOutcome.Interrupted()));
    } else {
      running.add(
          new Running(
              leader, run.id(), new FusedAttempt(context, client, plan.get(), run.order())));
    }
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public long maxSleepNanos() {
    return running.isEmpty() ? reader.maxSleepNanos() : AWAITING_SLEEP_NANOS;
  }
}
