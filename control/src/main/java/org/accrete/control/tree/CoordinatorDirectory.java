package org.accrete.control.tree;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;

/**
 * Where this node looks for the leader. Coordinators are replaced over time, so the addresses that
 * the node was started with are only a beginning.
 */
public final class CoordinatorDirectory {
  private final List<NodeId> seeds;
  private List<NodeId> known;
  private List<NodeId> referred = List.of();
  private boolean member;

  /**
   * Starts from what the node has when it starts.
   *
   * @param seeds the addresses that the operator gave
   * @param remembered the coordinators when this node last ran
   */
  public CoordinatorDirectory(List<NodeId> seeds, List<NodeId> remembered) {
    this.seeds = seeds;
    this.known = remembered;
  }

  /** The nodes to ask. */
  public List<NodeId> contacts() {
    return Stream.of(known, referred, member ? List.<NodeId>of() : seeds)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Whether the node is a coordinator, as far as is known. */
  public boolean isCoordinator(NodeId node) {
    return (known.isEmpty() ? seeds : known).contains(node);
  }

  /** Takes another node's word for who the coordinators are. */
  public void refer(List<NodeId> coordinators) {
    referred = coordinators;
  }

  /** Takes the committed state's word. */
  void follow(List<NodeId> coordinators, boolean isMember) {
    if (!coordinators.equals(known)) {
      known = coordinators;
      referred = List.of();
    }
    member = isMember;
  }
}
