package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;

/**
 * Nodes that ask to join. One is ready when it has answered a probe, so that a node cut off one way
 * stays out, and when it has sat out its back-off, so that one that flaps cannot hold up the rest.
 */
final class JoinRequests {
  private static final long FORGIVEN_AFTER_MILLIS = 120_000;
  private static final long LONGEST_WAIT_MILLIS = 30_000;
  private static final long ANSWER_LASTS_AT_LEAST_MILLIS = 1_000;

  /** A dispute will most likely start again, so it counts as this many evictions. */
  private static final int STRIKES_FOR_DISPUTE = 4;

  /**
   * A process that was waited for so many failure timeouts in vain stays out as long again. If it
   * is about to pause once more, its return would cost two epochs.
   */
  private static final double TIMEOUTS_IN_A_LONG_PAUSE = 10 / 3.0;

  private record Joiner(NodeIdentity identity, long answeredAtMillis) {}

  private record Eviction(int strikes, long atMillis, long silentNanos, long incarnation) {
    long waitMillis(NodeIdentity joiner, long longPauseMillis) {
      long backOff = strikes <= 1 ? 0 : 250L << Math.min(strikes, 10);
      long silentMillis = silentNanos / 1_000_000;
      boolean pausedLong = joiner.incarnation() == incarnation && silentMillis >= longPauseMillis;
      return Math.min(LONGEST_WAIT_MILLIS, Math.max(backOff, pausedLong ? silentMillis : 0));
    }
  }

  private final ControlSender sender;
  private final long answerLastsMillis;
  private final long longPauseMillis;
  private final Map<NodeId, NodeIdentity> requested = new TreeMap<>();
  private final Map<NodeId, Joiner> answered = new TreeMap<>();
  private final Map<NodeId, Eviction> evictions = new TreeMap<>();

  JoinRequests(ControlSender sender, HeartbeatSettings timings) {
    this.sender = sender;
    longPauseMillis = Math.round(TIMEOUTS_IN_A_LONG_PAUSE * (double) timings.silenceNanos() / 1e6);
    this.answerLastsMillis =
        Math.max(ANSWER_LASTS_AT_LEAST_MILLIS, 2 * timings.joinRequestNanos() / 1_000_000);
  }

  void request(NodeIdentity identity) {
    requested.put(identity.id(), identity);
    sender.send(identity.id(), new ControlMessage.Probe());
  }

  void probeAnswered(NodeId node, long incarnation, long nowMillis) {
    NodeIdentity identity = requested.get(node);
    if (identity != null && identity.incarnation() == incarnation) {
      answered.put(node, new Joiner(identity, nowMillis));
    }
  }

  void evicted(FailureDetector.Failure failure, long incarnation, long nowMillis) {
    Eviction last = evictions.get(failure.node());
    int earlier =
        last == null || nowMillis - last.atMillis > FORGIVEN_AFTER_MILLIS ? 0 : last.strikes;
    int strikes = Math.max(earlier + 1, failure.disputed() ? STRIKES_FOR_DISPUTE : 1);
    evictions.put(
        failure.node(), new Eviction(strikes, nowMillis, failure.agoNanos(), incarnation));
  }

  /**
   * How long the node has been away, if it has been out for less time than it was waited for. It
   * was then probably never gone.
   */
  OptionalLong briefAbsenceNanos(NodeId node, long nowMillis) {
    Eviction last = evictions.get(node);
    if (last == null) {
      return OptionalLong.empty();
    }
    long outNanos = (nowMillis - last.atMillis) * 1_000_000;
    return outNanos < last.silentNanos
        ? OptionalLong.of(last.silentNanos + outNanos)
        : OptionalLong.empty();
  }

  boolean isWaiting(NodeId node) {
    return answered.containsKey(node);
  }

  /** Lets in those that are ready. */
  List<NodeIdentity> takeReady(long nowMillis) {
    answered.values().removeIf(node -> nowMillis - node.answeredAtMillis > answerLastsMillis);
    List<NodeIdentity> ready =
        answered.values().stream()
            .map(Joiner::identity)
            .filter(node -> hasWaited(node, nowMillis))
            .toList();
    for (NodeIdentity node : ready) {
      answered.remove(node.id());
      requested.remove(node.id());
    }
    return ready;
  }

  private boolean hasWaited(NodeIdentity joiner, long nowMillis) {
    Eviction last = evictions.get(joiner.id());
    return last == null || nowMillis - last.atMillis >= last.waitMillis(joiner, longPauseMillis);
  }
}
