package org.accrete.runtime.state;

/**
 * What a {@link FirstValueStore} has yet to fire: its pending facts, and the offers that it has not
 * looked at. Offers are settled just before their facts fire, while those are still in the cache.
 */
final class PendingOffers implements PendingFacts {
  /** Bounds one step, when few offers make a new fact. */
  private static final int MOST_VECTORS_SETTLED = 4;

  private final FirstValueStore store;
  private final HashOrderedBuffer offers;
  private final FiringQueue queue;
  private int refused;

  PendingOffers(FirstValueStore store, HashOrderedBuffer offers, FiringQueue queue) {
    this.store = store;
    this.offers = offers;
    this.queue = queue;
  }

  @Override
  public long count() {
    return queue.count() + offers.size();
  }

  @Override
  public boolean isDue() {
    return queue.isDue() || store.hasOffersDue();
  }

  @Override
  public long priority() {
    // A sweep goes first, and then a pass that has begun.
    return Math.min(queue.priority(), offers.isInPass() ? Long.MIN_VALUE + 1 : -count());
  }

  @Override
  public int take(int limit, long[][] columns) {
    long before = count();
    for (int vectors = 0;
        vectors < MOST_VECTORS_SETTLED && 2 * queue.count() < limit && store.hasOffersDue();
        vectors++) {
      store.settleSomeOffers();
    }
    refused = (int) (before - count());
    return queue.take(limit, columns);
  }

  @Override
  public int effort() {
    return refused;
  }

  @Override
  public void putBack() {
    queue.putBack();
  }

  @Override
  public void fired(int generation) {
    queue.fired(generation);
  }

  @Override
  public long rewind(int point, int ahead) {
    return queue.rewind(point, ahead);
  }

  @Override
  public int prepareRewind(int point, int ahead, int budget) {
    return queue.prepareRewind(point, ahead, budget);
  }

  @Override
  public boolean rewindScansFacts(int point) {
    return queue.rewindScansFacts(point);
  }

  @Override
  public boolean takenOnlyForRestored() {
    return queue.takenOnlyForRestored();
  }

  @Override
  public void leaveOutKeys() {
    queue.leaveOutKeys();
  }

  @Override
  public boolean takenGroups(int[] groups) {
    return queue.takenGroups(groups);
  }
}
