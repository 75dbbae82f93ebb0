package org.accrete.core.memory;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds what a node's running stages keep on the Java heap, which cannot spill: their symbols, and
 * their operators' vectors. Safe for any thread.
 *
 * <p>One stage may use all of it. When it is spent, the analyst who holds most loses their largest
 * stage, so a modest query never pays for a greedy one.
 */
public final class HeapBudget {
  private final long limitBytes;
  private volatile List<Account> accounts = List.of();

  public HeapBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** An empty account, which counts towards the total once it is {@linkplain #retain retained}. */
  public Account open(String analyst) {
    return new Account(analyst);
  }

  /** Names the accounts of all the stages that are running. */
  public void retain(List<Account> running) {
    accounts = running;
  }

  /** One stage's use. */
  public final class Account {
    private final AtomicLong bytes = new AtomicLong();

    private final String analyst;

    /** Its stage is failing, and its bytes will soon be free. */
    private volatile boolean evicted;

    private Account(String analyst) {
      this.analyst = analyst;
    }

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
      if (!evicted
          && accounts.stream().mapToLong(Account::held).sum()
                  + (accounts.contains(this) ? 0 : held())
              > limitBytes) {
        evictOne(this);
      }
      if (evicted) {
        throw new LimitExceeded(
            ("its symbols and rules need more than %d MiB of the heap, where all queries together"
                    + " have %d; use fewer or shorter symbols, or smaller rules")
                .formatted(held() >> 20, limitBytes >> 20));
      }
    }

    private long held() {
      return bytes.get();
    }
  }

  private synchronized void evictOne(Account asking) {
    List<Account> live =
        Stream.concat(accounts.stream(), Stream.of(asking))
            .distinct()
            .filter(each -> !each.evicted)
            .toList();
    Map<String, Long> byAnalyst =
        live.stream()
            .collect(
                Collectors.groupingBy(each -> each.analyst, Collectors.summingLong(Account::held)));
    boolean stillOver = live.stream().mapToLong(Account::held).sum() > limitBytes;
    live.stream()
        .max(
            Comparator.comparingLong((Account each) -> byAnalyst.getOrDefault(each.analyst, 0L))
                .thenComparingLong(Account::held))
        .filter(largest -> stillOver || (largest.equals(asking) && isFreeingFor(largest.analyst)))
        .ifPresent(largest -> largest.evicted = true);
  }

  /**
   * An analyst with a stage that is failing may not fill the heap again before that one has gone.
   */
  private boolean isFreeingFor(String analyst) {
    return accounts.stream().anyMatch(each -> each.evicted && each.analyst.equals(analyst));
  }
}
