package org.accrete.core.memory;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one budget for all that a node's users can put on its Java heap, which cannot spill. Safe for
 * any thread.
 *
 * <p>It has three kinds of holder, and each gives way differently when the budget is spent:
 *
 * <ul>
 *   <li>A running stage has an {@link Account} for its symbols and vectors. Stages may always hold
 *       a quarter, and up to half while that is free. Beyond that, the analyst who holds most loses
 *       their largest stage, so a modest query never pays for a greedy one.
 *   <li>A request has a {@link Lease}. One that finds no room is tried again later.
 *   <li>A message in a queue is dropped, and its protocol recovers. Messages may overdraw the
 *       budget by an eighth, so that neither of the others can stop the cluster's own traffic.
 * </ul>
 *
 * Nothing here waits, so no holder can be in a deadlock with another.
 */
public final class HeapBudget {
  private final long capacityBytes;
  private final AtomicLong leasedBytes = new AtomicLong();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile long catalogueBytes;
  private volatile LongSupplier arrivedBytes = () -> 0;
  private volatile List<Account> accounts = List.of();

  public HeapBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** The most that leases can hold together. */
  public long leasableBytes() {
    return capacityBytes - capacityBytes / 4;
  }

  /** An empty lease. */
  public Lease lease() {
    return new Lease();
  }

  /** Whether another message may be queued. One that is cheap to lose is refused sooner. */
  public boolean mayQueue(boolean cheapToLose) {
    long queued = queuedBytes.get();
    return queued < capacityBytes / 16
        || (cheapToLose
            ? queued < capacityBytes / 4 && freeBytes() > 0
            : freeBytes() + catalogueBytes > -capacityBytes / 8);
  }

  /** Counts bytes of messages that enter a queue, or, if negative, leave one. */
  public void addQueued(long bytes) {
    queuedBytes.addAndGet(bytes);
  }

  /**
   * Notes what the catalogue takes, which has bounds of its own and cannot give way. A small one
   * fits beside the budget. A large one leaves less for the others, but always most of it.
   */
  public void setCatalogueBytes(long bytes) {
    catalogueBytes = Math.clamp(bytes - capacityBytes / 8, 0, capacityBytes / 4);
  }

  /**
   * Names what tells the bytes of rows that wait to be merged. Flow control bounds those, and they
   * can be neither refused nor dropped, so leases beyond a quarter of the budget make way for them.
   */
  public void countArrivals(LongSupplier bytes) {
    arrivedBytes = bytes;
  }

  /** An empty account, which counts towards the total once it is {@linkplain #retain retained}. */
  public Account open(String analyst) {
    return new Account(analyst);
  }

  /** Names the accounts of all the stages that are running. */
  public void retain(List<Account> running) {
    accounts = running;
  }

  private long stageBytes() {
    return accounts.stream().mapToLong(Account::held).sum();
  }

  private long stageLimitBytes() {
    return Math.clamp(leftForStages(), capacityBytes / 4, capacityBytes / 2);
  }

  private long leaseRoomBytes() {
    long free = freeBytes();
    return Math.min(
        free, Math.max(free - arrivedBytes.getAsLong(), capacityBytes / 4 - leasedBytes.get()));
  }

  private long freeBytes() {
    return leftForStages() - Math.max(stageBytes(), capacityBytes / 4);
  }

  private long leftForStages() {
    return capacityBytes - catalogueBytes - leasedBytes.get() - queuedBytes.get();
  }

  /** Room for work that ends by itself, such as answering a request. */
  public final class Lease implements AutoCloseable {
    private volatile long bytes;

    private Lease() {}

    public long bytes() {
      return bytes;
    }

    /** Whether it now holds so many bytes. Shrinking always succeeds. */
    public boolean tryResize(long wanted) {
      synchronized (HeapBudget.this) {
        if (wanted > bytes && wanted - bytes > leaseRoomBytes()) {
          return false;
        }
        leasedBytes.addAndGet(wanted - bytes);
        bytes = wanted;
        return true;
      }
    }

    /**
     * To be called before the bytes are allocated. Throws {@link LimitExceeded} if there is no
     * room.
     */
    public void grow(long more) {
      if (!tryResize(bytes + more)) {
        throw new LimitExceeded("the heap has no room for it now");
      }
    }

    @Override
    public void close() {
      tryResize(0);
    }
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

    /** Whether all stages would still leave a quarter of their limit free, after so many more. */
    public boolean hasRoomToSpare(long more) {
      return stageBytes() + more <= stageLimitBytes() * 3 / 4;
    }

    public void release(long less) {
      bytes.addAndGet(-less);
    }

    /** Throws {@link LimitExceeded} if this stage must give way. */
    public void check() {
      long limitBytes = stageLimitBytes();
      if (!evicted && stageBytes() + (accounts.contains(this) ? 0 : held()) > limitBytes) {
        evictOne(this, limitBytes);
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

  private synchronized void evictOne(Account asking, long limitBytes) {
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
