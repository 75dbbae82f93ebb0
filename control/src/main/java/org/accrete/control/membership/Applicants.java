package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.accrete.base.world.NodeId;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.port.Timings;
import org.accrete.control.state.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that ask to join. One is ready when it has answered a probe, so that a node cut off one way
 * stays out, and when it has sat out its back-off, so that one that flaps cannot hold up the rest.
 */
final class Applicants {
  private static final long FORGIVEN_AFTER_MILLIS = 120_000;
  private static final long LONGEST_WAIT_MILLIS = 30_000;
  private static final long ANSWER_LASTS_AT_LEAST_MILLIS = 1_000;

  /** A dispute will most likely start again, so it counts as this many evictions. */
  private static final int STRIKES_FOR_DISPUTE = 4;

  private record Applicant(Identity identity, long answeredAtMillis) {}

  private record Eviction(int strikes, long atMillis, long silentNanos) {
    long waitMillis() {
      return strikes <= 1 ? 0 : Math.min(LONGEST_WAIT_MILLIS, 250L << Math.min(strikes, 10));
    }
  }

  private final Post post;
  private final long answerLastsMillis;
  private final Map<NodeId, Identity> knocking = new TreeMap<>();
  private final Map<NodeId, Applicant> answered = new TreeMap<>();
  private final Map<NodeId, Eviction> evictions = new TreeMap<>();

  Applicants(Post post, Timings timings) {
    this.post = post;
    this.answerLastsMillis =
        Math.max(ANSWER_LASTS_AT_LEAST_MILLIS, 2 * timings.helloNanos() / 1_000_000);
  }

  void knock(Identity identity) {
    knocking.put(identity.id(), identity);
    post.send(identity.id(), new Message.Probe());
  }

  void echo(NodeId node, long incarnation, long nowMillis) {
    Identity identity = knocking.get(node);
    if (identity != null && identity.incarnation() == incarnation) {
      answered.put(node, new Applicant(identity, nowMillis));
    }
  }

  void evicted(Detector.Loss loss, long nowMillis) {
    Eviction last = evictions.get(loss.node());
    int earlier =
        last == null || nowMillis - last.atMillis > FORGIVEN_AFTER_MILLIS ? 0 : last.strikes;
    int strikes = Math.max(earlier + 1, loss.disputed() ? STRIKES_FOR_DISPUTE : 1);
    evictions.put(loss.node(), new Eviction(strikes, nowMillis, loss.agoNanos()));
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

  /** Whether any node that has answered is like this. */
  boolean anyMatch(Predicate<NodeId> test) {
    return answered.keySet().stream().anyMatch(test);
  }

  /** Lets in those that are ready. */
  List<Identity> open(long nowMillis) {
    answered.values().removeIf(node -> nowMillis - node.answeredAtMillis > answerLastsMillis);
    List<Identity> ready =
        answered.values().stream()
            .map(Applicant::identity)
            .filter(node -> hasWaited(evictions.get(node.id()), nowMillis))
            .toList();
    for (Identity node : ready) {
      answered.remove(node.id());
      knocking.remove(node.id());
    }
    return ready;
  }

  private static boolean hasWaited(@Nullable Eviction last, long nowMillis) {
    return last == null || nowMillis - last.atMillis >= last.waitMillis();
  }
}
