package org.accrete.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** The nodes that a client knows of, and the order in which to try them. Safe for any thread. */
final class KnownNodes {
  private static final int ANSWERS_REMEMBERED = 8;
  private static final int SLACK_PER_LATENESS = 4;
  private static final long MOST_SLACK_NANOS = 6_000_000_000L;

  private record Answer(String target, long atNanos) {}

  private final AtomicLong meanLateNanos = new AtomicLong();
  private final List<String> nodes;

  /** Nodes that have let us down since they last answered, numbered in the order they did. */
  private final Map<String, Long> suspects = new HashMap<>();

  /** Nodes that are suspects only because the last status said that they take no work. */
  private final Set<String> resting = new HashSet<>();

  /** By node, the last request that it answered, and when. */
  private final Map<String, Answer> answers = new HashMap<>();

  private long suspicions;

  KnownNodes(List<String> addresses) {
    nodes = new ArrayList<>(addresses);
  }

  /**
   * Every node: the trusted ones, beginning at the given turn so that work spreads over them, and
   * then the suspects, the latest last.
   */
  synchronized List<String> order(int turn) {
    List<String> order = new ArrayList<>(nodes);
    order.removeIf(suspects::containsKey);
    Collections.rotate(order, -turn);
    nodes.stream()
        .filter(suspects::containsKey)
        .sorted(Comparator.comparing(suspects::get))
        .forEach(order::add);
    return order;
  }

  private void add(String node) {
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
  }

  /** Notes what a status says of a node. One that was joining or sick is trusted once it is not. */
  synchronized void listed(String node, boolean takesWork) {
    add(node);
    if (!takesWork) {
      suspect(node);
      resting.add(node);
    } else if (resting.contains(node)) {
      trust(node);
    }
  }

  synchronized void suspect(String node) {
    resting.remove(node);
    suspects.put(node, suspicions++);
  }

  synchronized boolean hasSuspects() {
    return !suspects.isEmpty();
  }

  synchronized void succeeded(String node, ApiRequest request) {
    answers.put(node, new Answer(request.target(), System.nanoTime()));
  }

  /** Whether the node's last success was with one of these targets, and within this time. */
  synchronized boolean hasJustAnswered(String node, List<String> targets, Duration time) {
    Answer last = answers.get(node);
    return last != null
        && targets.contains(last.target())
        && System.nanoTime() - last.atNanos() < time.toNanos();
  }

  synchronized void trust(String node) {
    suspects.remove(node);
    resting.remove(node);
  }

  /** Notes how long after it was due an answer came, which may be less than nothing. */
  void answered(long lateNanos) {
    meanLateNanos.updateAndGet(mean -> mean + (Math.max(0, lateNanos) - mean) / ANSWERS_REMEMBERED);
  }

  /**
   * How much longer than usual to wait for any node. When answers are late all round, the cluster
   * is busy, and sending everything again would make it busier.
   */
  Duration slack() {
    return Duration.ofNanos(Math.min(SLACK_PER_LATENESS * meanLateNanos.get(), MOST_SLACK_NANOS));
  }
}
