package org.accrete.engine.worker;

import static java.util.Objects.requireNonNull;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.base.memory.Memory;
import org.accrete.engine.exchange.Batch;
import org.accrete.engine.exchange.Channel;
import org.accrete.engine.exchange.Inbox;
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
 * <p>A waiting batch is still in transit, so termination and recovery know nothing of this. Its
 * credit is returned at once, unless its lane's backlogs are full. That cannot deadlock: each visit
 * merges its backlog for the stores, which takes no credit, and no visit waits for long.
 */
final class Rotation implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Rotation.class.getName());

  /** A stage that has done fewer steps' work than this may be a lookup, and is left alone. */
  private static final int LIGHT_STEPS = 2;

  /** A lane's backlogs may always hold this many credits, or else as much as the partitions. */
  private static final int LEAST_BACKLOG_CREDITS = 16;

  private final Surroundings around;
  private final List<Channel> channels;
  private final String title;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Meter meter;
  private final boolean onlyAppends;
  private final List<Partition> partitions;
  private final List<Integer> lanes = new ArrayList<>(List.of(Inbox.STORES));

  /** By partition, the next to be visited first. */
  private final LinkedHashMap<Integer, Waiting> line = new LinkedHashMap<>();

  private boolean begun;
  private @Nullable Visit visit;

  Rotation(
      Surroundings around,
      Blueprint blueprint,
      Collection<Holding> holdings,
      Inbox inbox,
      Outbox outbox,
      Memory memory,
      Meter meter) {
    this.around = around;
    this.inbox = inbox;
    this.outbox = outbox;
    this.meter = meter;
    title = blueprint.plan().title();
    channels = blueprint.channels();
    onlyAppends =
        blueprint.isOnePass()
            && blueprint.plan().inputs().stream().noneMatch(table -> blueprint.probes(table.id()))
            && channels.stream().allMatch(channel -> channel.merge() == Store.Merge.COLLECT);
    partitions = holdings.stream().map(holding -> holding.partition).toList();
    lanes.addAll(blueprint.onward().keySet());
    for (Holding holding : holdings) {
      line.put(
          holding.partition.number(), new Waiting(holding, memory, around.sizing().pieceBytes()));
    }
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
          ? partitions.stream().filter(each -> Waiting.pending(each) > 0).limit(1).toList()
          : partitions;
    }
    return visit != null && visit.isWorking()
        ? List.of(visit.waiting.holding.partition)
        : List.of();
  }

  /** The lane's next batch for a partition that is {@link #active}. */
  @Nullable Batch poll(int lane) {
    if (!begun) {
      return inbox.poll(lane);
    }
    return visit != null && visit.isWorking() ? visit.waiting.poll(lane) : null;
  }

  /** Puts arrivals by, moves the turns on, and returns the work that this was. */
  int step(boolean mayFire) {
    if (onlyAppends ? !begun : !beginIfShort()) {
      return 0;
    }
    int work = 0;
    for (int lane : lanes) {
      work += putBy(lane) ? 1 : 0;
    }
    if (visit != null && visit.step()) {
      return around.sizing().stepRows();
    } else if (visit == null || visit.isOver()) {
      beginVisit(mayFire && channels.stream().allMatch(each -> outbox.hasCredit(each.level())));
      return visit == null ? work : 1;
    } else if (visit.needsRoom()) {
      // Waiting for room must not look like a lost message.
      meter.effort++;
    }
    return work;
  }

  private boolean isShort() {
    return meter.effort > (long) LIGHT_STEPS * around.sizing().stepRows()
        && around.memory().pager().isShort();
  }

  private boolean putBy(int lane) {
    long footprintBytes = 0;
    long backlogBytes = 0;
    for (Waiting each : line.values()) {
      footprintBytes += each.holding.footprint.bytes();
      backlogBytes += each.backlog(lane).bytes();
    }
    long least = (long) LEAST_BACKLOG_CREDITS * around.sizing().creditBytes();
    long room = Math.min(Math.max(least, footprintBytes) - backlogBytes, least);
    boolean any = false;
    for (Batch batch; room > 0 && (batch = inbox.poll(lane)) != null; room -= batch.bytes()) {
      requireNonNull(line.get(batch.partition())).backlog(lane).add(batch);
      outbox.repay(batch);
      any = true;
    }
    return any;
  }

  /** Only work that has credit earns a visit, so a stage that has lost some is seen to be stuck. */
  private void beginVisit(boolean mayFire) {
    endVisit();
    for (int tried = 0; visit == null && tried < line.size(); tried++) {
      Map.Entry<Integer, Waiting> next = line.firstEntry();
      line.putLast(next.getKey(), next.getValue());
      if (next.getValue().holding.awaitsSealing()
          || next.getValue().rows(mayFire, this::mayMove) > 0) {
        visit = new Visit(around, next.getValue(), line.values());
      }
    }
  }

  private boolean mayMove(int lane) {
    return lane == Inbox.STORES || outbox.hasCredit(channels.get(lane).level() - 1);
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
    line.values().forEach(Waiting::close);
  }
}
