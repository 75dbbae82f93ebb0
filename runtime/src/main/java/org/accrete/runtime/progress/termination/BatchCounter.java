package org.accrete.runtime.progress.termination;

/**
 * One worker's {@link BatchCounts}, by generation.
 *
 * <p>A generation is announced only when all but the one before it have drained, so waves only ever
 * ask for everything, or for everything before the newest generation. Two numbers answer both.
 */
public final class BatchCounter {
  private final Counter sent = new Counter();
  private final Counter received = new Counter();

  private static final class Counter {
    private long total;
    private int newest;
    private long ofNewest;

    void add(int generation) {
      if (generation > newest) {
        newest = generation;
        ofNewest = 0;
      }
      ofNewest += generation == newest ? 1 : 0;
      total++;
    }

    long before(int generation) {
      return newest >= generation ? total - ofNewest : total;
    }
  }

  public void sent(int generation) {
    sent.add(generation);
  }

  public void received(int generation) {
    received.add(generation);
  }

  public BatchCounts all() {
    return new BatchCounts(sent.total, received.total);
  }

  /** The counts of every generation before this one, which must be the newest. */
  public BatchCounts before(int generation) {
    return new BatchCounts(sent.before(generation), received.before(generation));
  }
}
