package org.accrete.core.memory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A claim on some bytes of a node, in a tree: by node, analyst, stage and holder. Safe for any
 * thread. Nothing here waits, so no holder can be in a deadlock with another.
 *
 * <p>Invariant: a reservation's bytes include those of all below it.
 *
 * <p>A holder may grow while the tree has bytes free. Without any, it may still grow up to its
 * <i>share</i>: the guaranteed bytes are divided evenly at each level, among those who hold
 * something. A holder that is refused flushes, waits or fails.
 */
public final class Reservation implements AutoCloseable {
  /** One for each tree, and its lock. */
  private record Limits(LongUnaryOperator freeBytes, LongSupplier guaranteedBytes) {}

  private final Limits limits;
  private final @Nullable Reservation parent;
  private final Reservation root;

  /** Those just below that hold something. */
  private final Set<Reservation> holders = new LinkedHashSet<>();

  private final Map<String, Reservation> named = new HashMap<>();
  private volatile long bytes;

  private Reservation(Limits limits, @Nullable Reservation parent) {
    this.limits = limits;
    this.parent = parent;
    root = parent == null ? this : parent.root;
  }

  /** Begins a tree. {@code freeBytes} is told how many the tree holds. */
  public static Reservation root(LongUnaryOperator freeBytes, LongSupplier guaranteedBytes) {
    return new Reservation(new Limits(freeBytes, guaranteedBytes), null);
  }

  /** Begins a tree that may hold so many bytes, and guarantees none. */
  public static Reservation root(LongSupplier mostBytes) {
    return root(held -> mostBytes.getAsLong() - held, () -> 0);
  }

  /** An empty one below this. It need not be closed while it is empty. */
  public Reservation child() {
    return new Reservation(limits, this);
  }

  /** The same one for each name, which is kept for good. */
  public Reservation child(String name) {
    synchronized (limits) {
      return named.computeIfAbsent(name, _ -> child());
    }
  }

  public long bytes() {
    return bytes;
  }

  /** Of the whole tree. It is negative while that is overdrawn. */
  public long freeBytes() {
    return limits.freeBytes.applyAsLong(root.bytes);
  }

  /** What it may hold even if nothing is free. */
  public long shareBytes() {
    if (parent == null) {
      return limits.guaranteedBytes.getAsLong();
    }
    synchronized (limits) {
      return parent.shareBytes() / (parent.holders.size() + (bytes == 0 ? 1 : 0));
    }
  }

  /** Whether others need some of what it holds. */
  public boolean isOverShare() {
    return freeBytes() < 0 && bytes > shareBytes();
  }

  /**
   * As {@link #isOverShare}, for a holder that flushes in place and so needs no room to do that.
   * Such holders may have three times the guaranteed bytes. They then flush one at a time, unless
   * they fill faster than their memory is freed.
   */
  public boolean isFarOverShare() {
    long guaranteed = root.shareBytes();
    return (root.bytes > 3 * guaranteed || freeBytes() < -guaranteed - guaranteed / 2)
        && isOverShare();
  }

  /** Whether it now holds so many bytes. Shrinking always succeeds. */
  public boolean tryResize(long wanted) {
    synchronized (limits) {
      return tryAdd(wanted - bytes);
    }
  }

  /** Whether it now holds so many more. */
  public boolean tryAdd(long more) {
    synchronized (limits) {
      boolean granted = more <= 0 || more <= freeBytes() || bytes + more <= shareBytes();
      add(granted ? more : 0);
      return granted;
    }
  }

  /** The same for a holder on the heap that can only fail. Throws {@link LimitExceeded}. */
  public void grow(long more) {
    if (!tryAdd(more)) {
      throw new LimitExceeded("the heap has no room for it now");
    }
  }

  /**
   * As {@link #tryAdd}, for a holder that cannot flush half way. It may take all of its parent's
   * share, and leave its siblings to flush.
   */
  public boolean tryAddBeforeSiblings(long more) {
    synchronized (limits) {
      boolean granted = parent != null && bytes + more <= parent.shareBytes();
      add(granted ? more : 0);
      return granted || tryAdd(more);
    }
  }

  /** For bytes that are in use already, and so cannot be refused. */
  public void resize(long held) {
    if (held != bytes) {
      synchronized (limits) {
        add(held - bytes);
      }
    }
  }

  /** As {@link #resize}, by so many more or fewer. */
  public void add(long more) {
    synchronized (limits) {
      for (Reservation each = this; each != null && more != 0; each = each.parent) {
        each.note(each.bytes + more);
      }
    }
  }

  private void note(long held) {
    if (parent != null && bytes == 0) {
      parent.holders.add(this);
    } else if (parent != null && held == 0) {
      parent.holders.remove(this);
    }
    bytes = held;
  }

  /** The one just below that holds most. */
  public Optional<Reservation> largest() {
    synchronized (limits) {
      return holders.stream().max(Comparator.comparingLong(Reservation::bytes));
    }
  }

  /** Leaves it empty. It may be used again. */
  @Override
  public void close() {
    resize(0);
  }
}
