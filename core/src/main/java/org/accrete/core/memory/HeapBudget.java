package org.accrete.core.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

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
 *   <li>A request has a {@linkplain #lease lease}. One that finds no room is tried again later.
 *   <li>A message in a queue is dropped, and its protocol recovers. Messages may overdraw the
 *       budget by an eighth, so that neither of the others can stop the cluster's own traffic.
 * </ul>
 *
 * Nothing here waits, so no holder can be in a deadlock with another.
 */
public final class HeapBudget {
  private final long capacityBytes;
  private final Reservation leases = Reservation.root(this::leaseRoomBytes, () -> 0);
  private final Reservation stages = Reservation.root(this::stageLimitBytes);

  /** Stages that are failing, whose bytes will soon be free. */
  private final Reservation evicted = Reservation.root(() -> 0);

  private final Map<Reservation, Account> accounts = new ConcurrentHashMap<>();
  private final Reservation arrivals;
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile long catalogueBytes;

  public HeapBudget(long capacityBytes) {
    this(capacityBytes, capacityBytes / 8);
  }

  public HeapBudget(long capacityBytes, long arrivalBytes) {
    this.capacityBytes = capacityBytes;
    arrivals = Reservation.root(() -> arrivalBytes);
  }

  /** The most that leases can hold together. */
  public long leasableBytes() {
    return capacityBytes - capacityBytes / 4;
  }

  /** An empty reservation, for work that ends by itself, such as answering a request. */
  public Reservation lease() {
    return leases.child();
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
   * For the rows that wait to be merged. Credit bounds what each sender may have waiting, but
   * hundreds may send to one node, so what is refused goes to memory that can spill. Leases beyond
   * a quarter of the budget make way for them.
   */
  public Reservation arrivals() {
    return arrivals;
  }

  /** An empty account, for one of the analyst's stages. */
  public Account open(String analyst) {
    return new Account(analyst);
  }

  private long stageBytes() {
    return stages.bytes() + evicted.bytes();
  }

  private long stageLimitBytes() {
    return Math.clamp(leftForStages(), capacityBytes / 4, capacityBytes / 2);
  }

  private long leaseRoomBytes(long leasedBytes) {
    // The catalogue never gives way, so a lone request may borrow what idle stages are promised.
    long free =
        leasedBytes > capacityBytes / 16
            ? freeBytes()
            : Math.min(freeBytes() + catalogueBytes, leftForStages() - stageBytes());
    return Math.min(free, Math.max(free - arrivals.bytes(), capacityBytes / 4 - leasedBytes));
  }

  private long freeBytes() {
    return leftForStages() - Math.max(stageBytes(), capacityBytes / 4);
  }

  private long leftForStages() {
    return capacityBytes - catalogueBytes - leases.bytes() - queuedBytes.get();
  }

  /** One stage's use. It counts until it is closed. */
  public final class Account implements AutoCloseable {
    private final String analyst;
    private volatile Reservation held;
    private volatile boolean isEvicted;

    private Account(String analyst) {
      this.analyst = analyst;
      held = stages.child(analyst).child();
      accounts.put(held, this);
    }

    /** To be called before the bytes are allocated. Throws as {@link #check} does. */
    public void charge(long more) {
      release(-more);
      check();
    }

    /** Whether all stages would still leave a quarter of their limit free, after so many more. */
    public boolean hasRoomToSpare(long more) {
      return stageBytes() + more <= stageLimitBytes() * 3 / 4;
    }

    public void release(long less) {
      synchronized (HeapBudget.this) {
        held.add(-less);
      }
    }

    /** Throws {@link LimitExceeded} if this stage must give way. */
    public void check() {
      long limitBytes = stageLimitBytes();
      if (!isEvicted && stageBytes() > limitBytes) {
        evictOne(this);
      }
      if (isEvicted || held.bytes() > limitBytes) {
        throw new LimitExceeded(
            ("its symbols and rules need more than %d MiB of the heap, where all queries together"
                    + " have %d; use fewer or shorter symbols, or smaller rules")
                .formatted(held.bytes() >> 20, limitBytes >> 20));
      }
    }

    private void moveTo(Reservation other) {
      synchronized (HeapBudget.this) {
        accounts.remove(held);
        long bytes = held.bytes();
        held.close();
        other.add(bytes);
        held = other;
      }
    }

    @Override
    public void close() {
      moveTo(Reservation.root(() -> 0));
    }
  }

  /**
   * An analyst with a stage that is failing may not fill the heap again before that one has gone.
   */
  private synchronized void evictOne(Account asking) {
    stages
        .largest()
        .flatMap(Reservation::largest)
        .map(accounts::get)
        .filter(largest ->
            stages.freeBytes() < 0
                || (largest.equals(asking) && evicted.child(asking.analyst).bytes() > 0))
        .ifPresent(largest -> {
          largest.isEvicted = true;
          largest.moveTo(evicted.child(largest.analyst).child());
        });
  }
}
