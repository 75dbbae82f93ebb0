package org.accrete.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes that a client knows of, and the order in which to try them. Safe for any thread. */
final class Roster {
  private final List<String> nodes;

  /** Nodes that have let us down since they last answered, numbered in the order they did. */
  private final Map<String, Long> suspects = new HashMap<>();

  private long suspicions;

  Roster(List<String> addresses) {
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

  synchronized void add(String node) {
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
  }

  synchronized void suspect(String node) {
    suspects.put(node, suspicions++);
  }

  synchronized void trust(String node) {
    suspects.remove(node);
  }
}
