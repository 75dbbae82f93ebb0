package org.accrete.control.placement;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.WorkerLoad;

/**
 * Forecasts how slow each node will be, from its workers' time for each row while some worker has a
 * backlog. So a node is not blamed for a hub that it happens to own.
 *
 * <p>Bad news counts at once, since a move that takes too little needs another. Good news counts by
 * half, since a node that has little to do seems faster than it is.
 */
public final class NodeSpeeds {
  /** A worker that has work for this share of the time is one that the others may wait for. */
  public static final double BACKLOGGED = 0.6;

  /** A node that is suddenly this slow is probably paused or sick, and would be slow to drain. */
  private static final double STALLED_SLOWNESS = 7;

  /** If it was this slow before, or stays so for so many looks, it is only slower than most. */
  private static final double KNOWN_SLOWNESS = 2;

  private static final int LONGEST_STALL_LOOKS = 10;

  private static final double LEAST_BUSY = 0.02;
  private static final int FEWEST_STEPS = 5;
  private static final int FEWEST_LOOKS = 2;
  private static final double RECENT_LOOKS = 2;
  private static final double LASTING_LOOKS = 20;

  /** Exponentially weighted means of the logarithm of a node's slowness. */
  private static final class History {
    int looks;
    double recent;
    double lasting;
    double last;

    void add(double log) {
      last = log;
      looks++;
      recent += (log - recent) / Math.min(looks, RECENT_LOOKS);
      lasting += (log - lasting) / Math.min(looks, LASTING_LOOKS);
    }

    double forecast() {
      return Math.max(recent, (recent + lasting) / 2);
    }
  }

  private record Work(double rowNanos, double squaredRows, double busyShare) {
    Work plus(Work other) {
      return new Work(
          rowNanos + other.rowNanos,
          squaredRows + other.squaredRows,
          Math.max(busyShare, other.busyShare));
    }

    double nanosPerRow() {
      return rowNanos / squaredRows;
    }
  }

  private final UsualSpeeds usualSpeeds;
  private final Map<NodeId, History> histories = new HashMap<>();
  private final Map<List<Integer>, WorkerLoad> lastLoads = new HashMap<>();

  /** By how much the logarithm of a slowness typically changes from one look to the next. */
  private double noise;

  private int noisyLooks;
  private Map<NodeId, Work> lastWork = Map.of();
  private final Map<NodeId, Integer> stalledLooks = new HashMap<>();

  /** Also keeps that longer record up to date. */
  public NodeSpeeds(UsualSpeeds usualSpeeds) {
    this.usualSpeeds = usualSpeeds;
  }

  /** Whether the typical worker has taken enough steps since the last look to judge it by. */
  public boolean hasEnoughNews(List<WorkerLoad> loads) {
    long withFewSteps =
        loads.stream()
            .filter(load -> {
              WorkerLoad last = lastLoads.get(load.partitions());
              return last != null
                  && last.epoch() == load.epoch()
                  && load.steps() - last.steps() < FEWEST_STEPS;
            })
            .count();
    return 2 * withFewSteps < loads.size();
  }

  /** Takes the loads of one epoch, and says whether some worker had a backlog since the last. */
  public boolean look(List<WorkerLoad> loads, List<ReplicaSet> placement) {
    Map<NodeId, Work> work = new TreeMap<>();
    for (WorkerLoad load : loads) {
      WorkerLoad last = lastLoads.get(load.partitions());
      if (last != null && last.epoch() == load.epoch() && load.atNanos() > last.atNanos()) {
        double busyNanos = (double) (load.busyNanos() - last.busyNanos());
        double share = busyNanos / (double) (load.atNanos() - last.atNanos());
        work.merge(
            placement.get(load.partitions().getFirst()).owner(),
            new Work(
                (double) (load.rowNanos() - last.rowNanos()),
                (double) (load.squaredRows() - last.squaredRows()),
                share),
            Work::plus);
      }
    }
    lastLoads.clear();
    loads.forEach(load -> lastLoads.put(load.partitions(), load));
    work.values().removeIf(each -> each.busyShare() < LEAST_BUSY || each.rowNanos() <= 0);
    lastWork = work;
    if (work.size() < 2 || work.values().stream().allMatch(each -> each.busyShare() < BACKLOGGED)) {
      return false;
    }
    double usual =
        work.values().stream()
            .mapToDouble(Work::nanosPerRow)
            .sorted()
            .toArray()[(work.size() - 1) / 2];
    stalledLooks.keySet().retainAll(work.keySet());
    DoubleSummaryStatistics changes = new DoubleSummaryStatistics();
    work.forEach((node, done) -> {
      double slowness = done.nanosPerRow() / usual;
      if (slowness < STALLED_SLOWNESS || isKnownToBeSlow(node)) {
        stalledLooks.remove(node);
        History past = histories.computeIfAbsent(node, _ -> new History());
        double log = StrictMath.log(slowness);
        if (past.looks > 0) {
          changes.accept(Math.abs(log - past.last));
        }
        past.add(log);
        usualSpeeds.add(node, slowness);
      } else if (done.busyShare() >= BACKLOGGED) {
        stalledLooks.merge(node, 1, Integer::sum);
        histories.remove(node);
      } else {
        stalledLooks.remove(node);
      }
    });
    if (changes.getCount() > 0) {
      noise += (changes.getAverage() - noise) / Math.min(++noisyLooks, LASTING_LOOKS / 4);
    }
    return true;
  }

  private boolean isKnownToBeSlow(NodeId node) {
    History past = histories.get(node);
    return past == null
        ? stalledLooks.getOrDefault(node, 0) >= LONGEST_STALL_LOOKS
        : (past.looks > FEWEST_LOOKS && past.lasting >= StrictMath.log(KNOWN_SLOWNESS))
            || past.last >= StrictMath.log(STALLED_SLOWNESS);
  }

  /** Whether, at the last look, some node had a backlog and hardly moved. */
  public boolean isAnyStalled() {
    return !stalledLooks.isEmpty();
  }

  /** Whether the last look saw the node work, and not stall. */
  public boolean wasMoving(NodeId node) {
    return lastWork.containsKey(node) && slowness(node).orElse(STALLED_SLOWNESS) < STALLED_SLOWNESS;
  }

  /** Whether the last look bore out at least half of the forecast that the node is slow. */
  public boolean isStillAsSlow(NodeId node) {
    History past = histories.get(node);
    return past != null && (past.forecast() <= noise || past.last >= past.forecast() / 2);
  }

  /** The ratio of two forecasts that could well be chance. */
  public double uncertainty() {
    return StrictMath.exp(noise);
  }

  /** How many times as long as the typical node this one will take, if that is known. */
  public OptionalDouble slowness(NodeId node) {
    History past = histories.get(node);
    return past == null || past.looks < FEWEST_LOOKS
        ? OptionalDouble.empty()
        : OptionalDouble.of(StrictMath.exp(past.forecast()));
  }

  /** The share of the time before the last look for which the node's busiest worker had work. */
  public double busyShare(NodeId node) {
    Work work = lastWork.get(node);
    return work == null ? 0 : work.busyShare();
  }

  public void forgetAll() {
    histories.clear();
  }
}
