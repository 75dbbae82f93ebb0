package org.accrete.server.http;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Reservation;
import org.accrete.core.query.FairShare;

/**
 * Admits requests to the node's {@link HeapBudget}. Safe for any thread.
 *
 * <p>A request waits for room only while it holds none, so waiting cannot deadlock. Each analyst
 * has two queues, for large requests and for small ones, and each queue may hold a {@link
 * FairShare}. So nobody waits behind another's uploads, and no lookup behind its own analyst's. A
 * client that holds room and is slow to send or to read is cut off once another analyst waits for
 * that room.
 */
public final class RequestHeap {
  private static final long POLL_MILLIS = 10;

  /** So little is not counted, so that a cancellation never waits. The connections are bounded. */
  private static final long UNCOUNTED_BYTES = 8 << 10;

  /** A transfer is slow after this fraction of the time for which a request waits. */
  private static final int SLOW_DIVISOR = 4;

  /** Moves bytes to or from a client, and ends early if its thread is interrupted. */
  public interface Transfer<T> {
    T run() throws IOException, InterruptedException;
  }

  private record InTransfer(Thread thread, long sinceNanos) {}

  private record ShareKey(String analyst, boolean small) {}

  private final class Share {
    final Queue<Room> waiting = new ArrayDeque<>();
    final Reservation held = requests.child();
    long barredUntilNanos = System.nanoTime();
  }

  private final HeapBudget budget;
  private final Duration timeout;
  private final Map<ShareKey, Share> shares = new HashMap<>();
  private final Map<Room, InTransfer> transfers = new HashMap<>();
  private final Reservation requests;

  public RequestHeap(HeapBudget budget, Duration timeout) {
    this.budget = budget;
    requests = budget.lease();
    this.timeout = timeout;
  }

  /** An empty reservation. */
  public Room open(String analyst) {
    return new Room(analyst);
  }

  /** One request's room: for its body, its work and its reply. */
  public final class Room implements AutoCloseable {
    private final String analyst;
    private Share share = new Share();
    private Reservation lease = share.held.child();
    private boolean closed;

    private Room(String analyst) {
      this.analyst = analyst;
    }

    /**
     * Makes it hold so many bytes. Unless it has them, it gives up what it holds and waits, so the
     * request must have nothing large in hand.
     *
     * @throws Refusal if there is no room in time, or never can be
     */
    public void await(long bytes) {
      requirePossible(bytes);
      synchronized (RequestHeap.this) {
        if (bytes <= Math.max(UNCOUNTED_BYTES, lease.bytes())) {
          tryResize(bytes);
          return;
        }
        joinShareFor(bytes);
        share.waiting.add(this);
        try {
          long deadline = System.nanoTime() + timeout.toNanos();
          while (!isNext() || !tryResize(bytes)) {
            if (isNext()) {
              cutOffSlowClients();
            }
            if (System.nanoTime() - deadline > 0) {
              throw busy();
            }
            // Stages and messages give back their room without a word.
            RequestHeap.this.wait(POLL_MILLIS);
          }
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw busy();
        } finally {
          share.waiting.remove(this);
          RequestHeap.this.notifyAll();
        }
      }
    }

    /** As {@link #await}, for a request that cannot let go of what it has. It never waits. */
    public void resize(long bytes) {
      requirePossible(bytes);
      synchronized (RequestHeap.this) {
        if (closed) {
          throw Refusal.unavailable("the request has ended");
        } else if (lease.bytes() == 0) {
          joinShareFor(bytes);
        }
        if (!tryResize(bytes)) {
          throw busy();
        }
      }
    }

    /** Runs the transfer on this thread, which is interrupted if the client is to be cut off. */
    public <T> T during(Transfer<T> transfer) throws IOException, InterruptedException {
      synchronized (RequestHeap.this) {
        transfers.put(this, new InTransfer(Thread.currentThread(), System.nanoTime()));
      }
      try {
        return transfer.run();
      } finally {
        synchronized (RequestHeap.this) {
          transfers.remove(this);
        }
      }
    }

    public long bytes() {
      return lease.bytes();
    }

    @Override
    public void close() {
      synchronized (RequestHeap.this) {
        closed = true;
        tryResize(0);
      }
    }

    private boolean isNext() {
      return equals(share.waiting.peek()) && System.nanoTime() - share.barredUntilNanos >= 0;
    }

    /** Their queues are held back for a while, or the next in each would take the room again. */
    private void cutOffSlowClients() {
      long now = System.nanoTime();
      transfers.forEach((other, transfer) -> {
        if (other.bytes() > 0
            && !other.analyst.equals(analyst)
            && now - transfer.sinceNanos() >= timeout.toNanos() / SLOW_DIVISOR) {
          transfer.thread().interrupt();
          other.share.barredUntilNanos = now + timeout.toNanos();
        }
      });
    }

    private void joinShareFor(long bytes) {
      tryResize(0);
      boolean small = bytes <= budget.leasableBytes() / 16;
      share = shares.computeIfAbsent(new ShareKey(analyst, small), _ -> new Share());
      lease = share.held.child();
    }

    private boolean mayTake(long bytes) {
      long more = bytes - lease.bytes();
      boolean alone = share.held.bytes() == lease.bytes();
      return more <= 0
          || alone
          || FairShare.allows(
              share.held.bytes() + more, requests.bytes() + more, budget.leasableBytes());
    }

    private boolean tryResize(long bytes) {
      long counted = bytes <= UNCOUNTED_BYTES ? 0 : bytes;
      long more = counted - lease.bytes();
      if (!mayTake(counted) || !lease.tryResize(counted)) {
        return false;
      }
      if (more < 0) {
        RequestHeap.this.notifyAll();
      }
      return true;
    }

    private void requirePossible(long bytes) {
      if (bytes > budget.leasableBytes()) {
        throw Refusal.badRequest(
            ("this request needs %d MiB of the node's heap, where one may have %d; send smaller"
                    + " blocks or fewer facts, or give the nodes more --memory")
                .formatted(Math.ceilDiv(bytes, 1 << 20), budget.leasableBytes() >> 20));
      }
    }

    private static Refusal busy() {
      return Refusal.unavailable("this node's heap is taken by other requests");
    }
  }
}
