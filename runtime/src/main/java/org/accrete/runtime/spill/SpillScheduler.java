package org.accrete.runtime.spill;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.accrete.core.plan.Store;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.WorkCounters;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.exchange.Channel;
import org.accrete.runtime.exchange.Outbox;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.partition.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a worker's partitions may work. Usually all may. Once memory is short, they take
 * turns in it (see {@link PartitionResidency}), and what arrives meanwhile waits on disk, so that
 * the disk is only read and written in order.
 *
 * <p>What waits is in its partition's backlog, so generations drain and checkpoints follow as
 * quickly as ever. Batches for stores are left in transit only while the backlogs are full. That
 * cannot deadlock: each turn merges its backlog, which takes no credit, and while they are full it
 * ends as soon as it cannot fire.
 */
public final class SpillScheduler implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(SpillScheduler.class.getName());

  /** A stage that has done fewer steps' work than this may be a lookup, and is left alone. */
  private static final int LIGHT_STEPS = 2;

  /** The stores' backlogs may always hold this many credits, or else as much as the partitions. */
  private static final int LEAST_BACKLOG_CREDITS = 16;

  private final WorkerContext context;
  private final List<Channel> channels;
  private final String title;

  private final Outbox outbox;
  private final WorkCounters counters;
  private final OutOfCoreRecovery recovery;
  private final PagedProbes pagedProbes;

  /** No store is updated at random, so only the probes of tables could need turns. */
  private final boolean onlyCollects;

  private final boolean onlyAppends;
  private final List<Partition> partitions;

  /** The partition whose turn is next comes first. */
  private final Deque<OwnedPartition> queue;

  private boolean begun;
  private boolean hasEverBegun;
  private boolean worksInPlace;
  private @Nullable PartitionResidency residency;

  public SpillScheduler(
      WorkerContext context,
      FragmentedPlan fragmentedPlan,
      Collection<OwnedPartition> ownedPartitions,
      Outbox outbox,
      WorkCounters counters) {
    this.context = context;

    this.outbox = outbox;
    this.counters = counters;
    recovery = new OutOfCoreRecovery(context.memory().pager(), ownedPartitions);
    title = fragmentedPlan.plan().title();
    channels = fragmentedPlan.channels();
    onlyCollects = channels.stream().allMatch(channel -> channel.merge() == Store.Merge.COLLECT);
    onlyAppends = onlyCollects && fragmentedPlan.onlyMovesRows();
    partitions = ownedPartitions.stream().map(owned -> owned.partition).toList();
    queue = new ArrayDeque<>(ownedPartitions);
    pagedProbes =
        new PagedProbes(
            context.memory().pager(), context.workers(), fragmentedPlan, ownedPartitions);
  }

  /** Turns end when a recursion can do without them. See {@link PagedProbes#onWave}. */
  public void onWave(long circulatingRows, boolean isSealing) {
    pagedProbes.onWave(circulatingRows);
    worksInPlace = pagedProbes.worksInPlace() && !isSealing;
    if (begun && worksInPlace) {
      endResidency();
      begun = false;
    }
  }

  /** Says whether the partitions take turns. */
  public boolean beginIfShort() {
    if (!begun && !worksInPlace && isShort()) {
      begun = true;
      LOG.log(
          hasEverBegun ? Level.DEBUG : Level.INFO,
          "memory is short, so partitions take turns in " + title);
      hasEverBegun = true;
    }
    return begun;
  }

  public boolean hasBegun() {
    return begun;
  }

  /** The partitions that may start firing. */
  public List<Partition> active() {
    if (!begun) {
      // Appends need no turns, but even scans thrash if they all go on at once.
      return onlyAppends && isShort()
          ? partitions.stream().filter(each -> each.pending() > 0).limit(1).toList()
          : partitions;
    }
    return residency != null && residency.isWorking()
        ? List.of(residency.owned.partition)
        : List.of();
  }

  /** Whether what arrives for the partition must wait for its turn. */
  public boolean isPagedOut(Partition partition) {
    return begun && !partition.isFinished() && !active().contains(partition);
  }

  /** Whether no more may be put in the stores' backlogs. */
  public boolean isFull() {
    if (!begun) {
      return false;
    }
    long workingSetBytes = 0;
    long backlogBytes = 0;
    for (OwnedPartition each : queue) {
      workingSetBytes += each.workingSet.bytes();
      backlogBytes += each.partition.backlogs().bytesToMerge();
    }
    long leastBytes = (long) LEAST_BACKLOG_CREDITS * context.limits().creditBytes();
    return backlogBytes > Math.max(leastBytes, workingSetBytes);
  }

  /** Moves the turns on, and returns the work that this was. */
  public int step(boolean mayFire) {
    boolean needsNoTurns = onlyAppends || (onlyCollects && !context.memory().pager().isThrashing());
    if (needsNoTurns ? !begun : !beginIfShort()) {
      return 0;
    }

    boolean canFire = mayFire && channels.stream().allMatch(each -> outbox.hasCredit(each.level()));
    if (residency != null && residency.step(!canFire && isFull())) {
      return context.limits().stepRows();
    } else if (residency == null || residency.isOver()) {
      beginResidency(canFire);
      return residency == null ? 0 : 1;
    } else if (residency.needsRoom()) {
      // Waiting for room must not look like a lost message.
      counters.effort++;
    }
    return 0;
  }

  private boolean isShort() {
    return counters.effort > (long) LIGHT_STEPS * context.limits().stepRows() && recovery.isShort();
  }

  /** Only work that has credit earns a turn, so a stage that has lost some is seen to be stuck. */
  private void beginResidency(boolean mayFire) {
    endResidency();
    for (int tried = 0; residency == null && tried < queue.size(); tried++) {
      OwnedPartition next = queue.removeFirst();
      queue.addLast(next);
      if (next.awaitsSealing() || next.waiting(mayFire) > 0) {
        residency = new PartitionResidency(context, next, queue);
      }
    }
  }

  private void endResidency() {
    if (residency != null) {
      residency.close();
    }
    residency = null;
  }

  @Override
  public void close() {
    pagedProbes.close();
    endResidency();
  }
}
