package org.accrete.verification.simulator.world;

import java.util.HashMap;
import java.util.Map;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/**
 * Which connections are open. A machine that loses power resets none of those that lead to it, so
 * each stays open at its sender, and swallows frames until the machine is there to disown it.
 */
final class Connections {
  private enum Lane {
    URGENT,
    FACTS,
    COPIES;

    static Lane of(Traffic traffic) {
      boolean facts = traffic == Traffic.FACTS || traffic == Traffic.RELAYED;
      return traffic.urgent() ? URGENT : facts ? FACTS : COPIES;
    }
  }

  private record Connection(NodeId to, Lane lane) {}

  /** For each sender, whether each of its connections has lost its far end. */
  private final Map<NodeId, Map<Connection, Boolean>> orphaned = new HashMap<>();

  /** Opens the frame's connection, unless it is open. */
  void open(Frame frame) {
    openAt(frame.from()).putIfAbsent(connectionOf(frame), false);
  }

  boolean swallows(Frame frame) {
    return openAt(frame.from()).getOrDefault(connectionOf(frame), false);
  }

  /** Closes the frame's connection if it swallows frames, and says whether it did. */
  boolean disown(Frame frame) {
    return openAt(frame.from()).remove(connectionOf(frame), true);
  }

  /** Says whether the one for facts was open. */
  boolean close(NodeId from, NodeId to) {
    boolean hadFacts = openAt(from).containsKey(new Connection(to, Lane.FACTS));
    openAt(from).keySet().removeIf(connection -> connection.to().equals(to));
    return hadFacts;
  }

  /** The node's process has ended. If its machine has power, its peers' connections are reset. */
  void end(NodeId node, boolean powered) {
    orphaned.remove(node);
    for (Map<Connection, Boolean> open : orphaned.values()) {
      for (Lane lane : Lane.values()) {
        open.computeIfPresent(
            new Connection(node, lane), (_, was) -> (powered && !was) ? null : true);
      }
    }
  }

  private Map<Connection, Boolean> openAt(NodeId sender) {
    return orphaned.computeIfAbsent(sender, _ -> new HashMap<>());
  }

  private static Connection connectionOf(Frame frame) {
    return new Connection(frame.to(), Lane.of(frame.traffic()));
  }
}
