package org.accrete.client;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * The places for a load's requests. A turn always leads to the same node, so a request goes where
 * the last one has just ended, and no node waits for a slower one. Safe for any thread.
 *
 * <p>Each turn needs a connection, and hundreds of handshakes at once would make every node seem
 * silent. So, as in TCP's slow start, only some turns are open at first, and each answer opens one.
 */
final class TaskTurns {
  private static final int FEWEST_AT_FIRST = 64;

  private final int count;
  private final AtomicInteger opened = new AtomicInteger();
  private final BlockingQueue<Integer> free = new LinkedBlockingQueue<>();

  TaskTurns(int count, int nodes) {
    this.count = count;
    open(Math.max(nodes, FEWEST_AT_FIRST));
  }

  /** Waits for a turn. A failure opens all of them, so that the others fail side by side. */
  void take(IntConsumer request) {
    int turn;
    try {
      turn = free.take();
    } catch (InterruptedException _) {
      throw ClusterError.interrupted();
    }
    int further = count;
    try {
      request.accept(turn);
      further = 1;
    } finally {
      free.add(turn);
      open(further);
    }
  }

  private void open(int turns) {
    int first = opened.getAndUpdate(before -> Math.min(count, before + turns));
    for (int turn = first; turn < Math.min(count, first + turns); turn++) {
      free.add(turn);
    }
  }
}
