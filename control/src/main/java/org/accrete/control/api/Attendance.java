package org.accrete.control.api;

import java.util.List;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;

/**
 * What one node has found out by itself, having asked the others whether they are there.
 *
 * @param hasLeader whether one of them leads, and most coordinators answered
 * @param voting how many of the coordinators answered that they can vote
 * @param missingWorkers empty if most coordinators answered, since the workers are then not asked
 * @param starting whether this node has only just started, as the missing ones may be about to
 */
public record Attendance(
    boolean hasLeader,
    int coordinators,
    int voting,
    List<NodeId> missingCoordinators,
    List<NodeId> missingWorkers,
    boolean starting) {
  private static final int MOST_NAMED = 32;

  /** Whether there can be no leader until a missing coordinator returns. */
  public boolean lacksQuorum() {
    return !hasLeader && !missingCoordinators.isEmpty() && 2 * voting <= coordinators;
  }

  /** For the operator. */
  public String describe() {
    return "%s: %d of %d coordinators can vote, and most of the coordinators must be up and connected"
            .formatted(
                lacksQuorum() ? "no quorum, so no leader answers" : "no leader answers",
                voting,
                coordinators)
        + named("coordinators", missingCoordinators)
        + named("workers", missingWorkers);
  }

  private static String named(String role, List<NodeId> nodes) {
    return nodes.isEmpty()
        ? ""
        : "; missing %s: %s%s"
            .formatted(
                role,
                nodes.stream()
                    .limit(MOST_NAMED)
                    .map(NodeId::address)
                    .collect(Collectors.joining(", ")),
                nodes.size() > MOST_NAMED ? " and " + (nodes.size() - MOST_NAMED) + " more" : "");
  }
}
