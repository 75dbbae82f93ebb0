package org.accrete.core.table;

import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of a series in the node's spare memory, in a form that is quicker to probe.
 *
 * <p>The copy is begun once scattered reads have cost about as much as it will, so a lookup never
 * pays for one. It grows with each later read, so that no step is long. The node may recall the
 * memory on any thread, so a copy is read only under this object's lock.
 */
abstract class ProbeCache<T extends ProbeCache.Copy> {
  /** While the copy is being made, each value that is probed adds so many to it. */
  private static final int ADDED_PER_PROBE = 256;

  interface Copy {
    MemoryBlock block();

    /** Copies so many more values, and says whether it has all. Only then may it be read. */
    boolean extend(long more);
  }

  final PackedSeries packed;

  private Pager pager = Pager.NONE;
  private @Nullable T copy;
  private long probes;
  private boolean expectsProbes;

  ProbeCache(PackedSeries packed) {
    this.packed = packed;
  }

  abstract boolean wouldHavePaid(long probed);

  /** An empty copy, if there is room for it. */
  abstract Optional<T> begin(LongFunction<Optional<MemoryBlock>> room);

  /** Gives up any copy, and borrows the next from this pager. */
  final synchronized void cacheIn(Pager lender) {
    release();
    pager = lender;
  }

  private synchronized void release() {
    if (copy != null) {
      pager.giveBack(copy.block());
    }
    copy = null;
    probes = 0;
    expectsProbes = false;
  }

  /** The next probe begins the copy, since enough more are sure to follow. */
  final synchronized void expectProbes() {
    expectsProbes = true;
  }

  /** Counts the probes, and gives the copy if it is whole. */
  final @Nullable T copyFor(int count) {
    probes += count;
    if (copy == null && (expectsProbes || wouldHavePaid(probes)) && !packed.isReadByPage()) {
      probes = 0;
      expectsProbes = false;
      copy = begin(bytes -> pager.borrow(bytes, this::release)).orElse(null);
    }
    return copy != null && copy.extend((long) count * ADDED_PER_PROBE) ? copy : null;
  }
}
