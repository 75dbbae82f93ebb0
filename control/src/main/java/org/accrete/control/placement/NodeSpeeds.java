package org.accrete.control.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageProgress.NodeLoad;

/**
 * Learns how fast each node is from the stages that it has run. A stage waits for its slowest node,
 * and among many machines some are always old, hot or shared.
 *
 * <p>It goes by the time for each row, so a node is not blamed for a hub that it happens to own.
 */
public final class NodeSpeeds {
  /** A stage that keeps the typical node busy for less than this says little about speed. */
  private static final double LEAST_BUSY_NANOS = 250e6;

  /** How much the latest stage counts, against all before it. */
  private static final double LEARNING_RATE = 0.4;

  /** Partitions move only if stages would otherwise take this many times as long. */
  private static final double WORTHWHILE_GAIN = 1.3;

  /** Among hundreds some node is always having a bad minute, so each move waits longer. */
  private static final int MOST_STAGES_BETWEEN_MOVES = 64;

  private static final double SLOWEST = 0.2;

  /** A node's memory and disk do not grow with its speed. */
  private static final double FASTEST = 1.3;

  private final Map<NodeId, Double> estimates = new HashMap<>();
  private int stagesSinceMove;
  private int stagesBetweenMoves = 1;
  private Map<Long, List<NodeLoad>> loadsByStage = new TreeMap<>();

  /** Watches the running stages, and says whether one has ended that there was news in. */
  public boolean learn(
      Collection<RunningStage> running,
      LongFunction<Optional<StageProgress>> progress,
      List<Member> live) {
    if (Placement.isSmall(live)) {
      return false;
    }
    Map<Long, List<NodeLoad>> ended = loadsByStage;
    loadsByStage = new TreeMap<>();
    for (RunningStage stage : running) {
      ended.remove(stage.id());
      progress.apply(stage.id()).ifPresent(seen -> loadsByStage.put(stage.id(), seen.nodes()));
    }
    boolean news = false;
    for (List<NodeLoad> loads : ended.values()) {
      news |= learn(loads, live);
    }
    return news;
  }

  boolean learn(List<NodeLoad> stage, List<Member> live) {
    Map<NodeId, Double> rates = new HashMap<>();
    for (NodeLoad load : stage) {
      long rows = load.joined() + load.merged();
      if (rows > 0 && load.busyNanos() > 0) {
        rates.put(load.node(), (double) rows / load.busyNanos());
      }
    }
    if (rates.isEmpty() || median(stage, NodeLoad::busyNanos) < LEAST_BUSY_NANOS) {
      return false;
    }
    stagesSinceMove++;
    double usual = median(rates.values(), rate -> rate);
    for (Member node : live) {
      Double rate = rates.get(node.id());
      if (rate != null) {
        double surprise = Math.clamp(rate / usual, SLOWEST, FASTEST) / estimate(node);
        estimates.put(node.id(), estimate(node) * StrictMath.pow(surprise, LEARNING_RATE));
      }
    }
    return true;
  }

  /** The live members with their new speeds, if a placement by those would be much quicker. */
  public Optional<List<Member>> worthActingOn(ClusterView view) {
    if (stagesSinceMove < stagesBetweenMoves) {
      return Optional.empty();
    }
    List<Member> rated = view.live().stream().map(this::rated).toList();
    List<ReplicaSet> now = view.placement();
    double best = Placement.busiestWorker(Placement.balanced(now, rated), rated);
    if (Placement.busiestWorker(now, rated) <= WORTHWHILE_GAIN * best) {
      return Optional.empty();
    }
    stagesSinceMove = 0;
    stagesBetweenMoves = Math.min(2 * stagesBetweenMoves, MOST_STAGES_BETWEEN_MOVES);
    return Optional.of(rated);
  }

  private Member rated(Member node) {
    int speed = (int) Math.round(estimate(node) * Member.USUAL_SPEED);
    return node.withSpeed(speed);
  }

  private double estimate(Member node) {
    return estimates.getOrDefault(node.id(), (double) node.speed() / Member.USUAL_SPEED);
  }

  private static <T> double median(Collection<T> all, ToDoubleFunction<T> measure) {
    return all.stream().mapToDouble(measure).sorted().toArray()[all.size() / 2];
  }
}
