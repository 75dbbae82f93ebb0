package org.accrete.core.memory;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what a node's running stages keep on the Java heap, which cannot spill: their symbols, and
 * their operators' vectors. Safe for any thread.
 *
 * <p>One stage may use all of it. When it is spent, a stage that holds more than an equal part
 * fails, so a small stage never pays for a large one.
 */
public final class HeapBudget {
  private final long limitBytes;
  private volatile List<Account> accounts = List.of();

  public HeapBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** An empty account, which counts towards the total once it is {@linkplain #retain retained}. */
  public Account open() {
    return new Account();
  }

  /** Names the accounts of all the stages that are running. */
  public void retain(List<Account> running) {
    accounts = running;
  }

  /** One stage's use. */
  public final class Account {
    private final AtomicLong bytes = new AtomicLong();

    private Account() {}

    /** To be called before the bytes are allocated. Throws as {@link #check} does. */
    public void charge(long more) {
      bytes.addAndGet(more);
      check();
    }

    public void release(long less) {
      bytes.addAndGet(-less);
    }

    /** Throws {@link LimitExceeded} if this stage must give way. */
    public void check() {
      List<Account> all = accounts;
      long own = bytes.get();
      if (own <= limitBytes / Math.max(1, all.size())) {
        return;
      }
      long others =
          all.stream().filter(each -> !equals(each)).mapToLong(each -> each.bytes.get()).sum();
      if (own + others > limitBytes) {
        throw new LimitExceeded(
            ("its symbols and rules need more than %d MiB of the heap, where all queries together"
                    + " have %d; use fewer or shorter symbols, or smaller rules")
                .formatted(own >> 20, limitBytes >> 20));
      }
    }
  }
}
