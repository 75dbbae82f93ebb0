package org.accrete.runtime.pass;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.IntSupplier;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The threads of passes. A chore is one bounded step, which says how many rows it handled. Other
 * nodes wait for the chores that serve them, so those go first, and one thread does nothing else.
 * Safe for any thread.
 *
 * <p>Makers have one chore queued each, and a bounded number of requests unanswered.
 */
final class Chores {
  private static final long SLEEP_NANOS = 3_600_000_000_000L;

  private final Queue<IntSupplier> serving = new ArrayDeque<>();
  private final Queue<IntSupplier> making = new ArrayDeque<>();
  private final SequencedSet<Hand> idle = new LinkedHashSet<>();

  Chores(Scheduler scheduler, int workers) {
    for (int number = 0; number <= workers; number++) {
      Hand hand = new Hand(number > 0);
      hand.waker = scheduler.start(PassEngine.THREAD_PREFIX + number, hand);
    }
  }

  synchronized void serve(IntSupplier chore) {
    serving.add(chore);
    wakeOne(false);
  }

  synchronized void make(IntSupplier chore) {
    making.add(chore);
    wakeOne(true);
  }

  private void wakeOne(boolean mustMake) {
    for (Hand hand : idle.reversed()) {
      if (hand.makes || !mustMake) {
        idle.remove(hand);
        hand.waker.run();
        return;
      }
    }
  }

  private synchronized @Nullable IntSupplier take(Hand hand) {
    IntSupplier chore = serving.isEmpty() && hand.makes ? making.poll() : serving.poll();
    if (chore == null) {
      idle.add(hand);
      return null;
    }
    idle.remove(hand);
    if (!making.isEmpty()) {
      wakeOne(true);
    }
    return chore;
  }

  private final class Hand implements Agent {
    final boolean makes;
    volatile Runnable waker = () -> {};

    Hand(boolean makes) {
      this.makes = makes;
    }

    @Override
    public int step() {
      IntSupplier chore = take(this);
      return chore == null ? 0 : Math.max(1, chore.getAsInt());
    }

    @Override
    public long maxSleepNanos() {
      return SLEEP_NANOS;
    }
  }
}
