package org.accrete.engine.worker;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.accrete.engine.exchange.Channel;
import org.accrete.engine.exchange.Outbox;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.language.plan.Store;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a worker's partitions may work. Usually all may. Once memory is short, they take
 * turns to {@link Visit} it, and what arrives meanwhile waits on disk, so that the disk is only
 * read and written in order.
 *
 * <p>What waits is in its partition's backlog, so generations drain and checkpoints follow as
 * quickly as ever. Batches for stores are left in transit only while the backlogs are full. That
 * cannot deadlock: each visit merges its backlog, which takes no credit, and no visit waits for
 * long.
 */
final class Rotation implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Rotation.class.getName());

  /** A stage that has done fewer steps' work than this may be a lookup, and is left alone. */
  private static final int LIGHT_STEPS = 2;

  /** The stores' backlogs may always hold this many credits, or else as much as the partitions. */
  private static final int LEAST_BACKLOG_CREDITS = 16;

  private final Surroundings around;
  private final List<Channel> channels;
  private final String title;

  private final Outbox outbox;
  private final Meter meter;
  private final Stowage stowage;
  private final boolean onlyAppends;
  private final List<Partition> partitions;

  /** The next to be visited first. */
  private final Deque<Holding> line;

  private boolean begun;
  private @Nullable Visit visit;

  Rotation(
      Surroundings around,
      Blueprint blueprint,
      Collection<Holding> holdings,
      Outbox outbox,
      Meter meter) {
    this.around = around;

    this.outbox = outbox;
    this.meter = meter;
    stowage = new Stowage(around.memory().pager(), holdings);
    title = blueprint.plan().title();
    channels = blueprint.channels();
    onlyAppends =
        blueprint.onlyMovesRows()
            && channels.stream().allMatch(channel -> channel.merge() == Store.Merge.COLLECT);
    partitions = holdings.stream().map(holding -> holding.partition).toList();
    line = new ArrayDeque<>(holdings);
  }

  /** Says whether the partitions take turns, as they then will for the rest of the epoch. */
  boolean beginIfShort() {
    if (!begun && isShort()) {
      begun = true;
      LOG.log(Level.INFO, "memory is short, so partitions take turns in " + title);
    }
    return begun;
  }

  boolean hasBegun() {
    return begun;
  }

  /** The partitions that may start firing. */
  List<Partition> active() {
    if (!begun) {
      // Appends need no turns, but even scans thrash if they all go on at once.
      return onlyAppends && isShort()
          ? partitions.stream().filter(each -> each.pending() > 0).limit(1).toList()
          : partitions;
    }
    return visit != null && visit.isWorking() ? List.of(visit.holding.partition) : List.of();
  }

  /** Whether what arrives for the partition must wait for its turn. */
  boolean isAway(Partition partition) {
    return begun && !partition.isFinished() && !active().contains(partition);
  }

  /** Whether no more may be put in the stores' backlogs. */
  boolean isFull() {
    if (!begun) {
      return false;
    }
    long footprintBytes = 0;
    long backlogBytes = 0;
    for (Holding each : line) {
      footprintBytes += each.footprint.bytes();
      backlogBytes += each.partition.unmergedBytes();
    }
    long leastBytes = (long) LEAST_BACKLOG_CREDITS * around.sizing().creditBytes();
    return backlogBytes > Math.max(leastBytes, footprintBytes);
  }

  /** Moves the turns on, and returns the work that this was. */
  int step(boolean mayFire) {
    if (onlyAppends ? !begun : !beginIfShort()) {
      return 0;
    }

    if (visit != null && visit.step()) {
      return around.sizing().stepRows();
    } else if (visit == null || visit.isOver()) {
      beginVisit(mayFire && channels.stream().allMatch(each -> outbox.hasCredit(each.level())));
      return visit == null ? 0 : 1;
    } else if (visit.needsRoom()) {
      // Waiting for room must not look like a lost message.
      meter.effort++;
    }
    return 0;
  }

  private boolean isShort() {
    return meter.effort > (long) LIGHT_STEPS * around.sizing().stepRows() && stowage.isShort();
  }

  /** Only work that has credit earns a visit, so a stage that has lost some is seen to be stuck. */
  private void beginVisit(boolean mayFire) {
    endVisit();
    for (int tried = 0; visit == null && tried < line.size(); tried++) {
      Holding next = line.removeFirst();
      line.addLast(next);
      if (next.awaitsSealing() || next.waiting(mayFire) > 0) {
        visit = new Visit(around, next, line);
      }
    }
  }

  private void endVisit() {
    if (visit != null) {
      visit.close();
    }
    visit = null;
  }

  @Override
  public void close() {
    endVisit();
  }
}
