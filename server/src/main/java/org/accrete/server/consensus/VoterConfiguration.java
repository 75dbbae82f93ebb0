package org.accrete.server.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;

/**
 * Who the coordinators are, and how many it takes to decide when a disk may have gone back in time.
 *
 * <p>A coordinator cannot tell that its disk was rolled back, so after every start it is
 * <i>unproven</i>: it may have forgotten entries that it acknowledged and votes that it gave. It is
 * <i>proven</i> once it has applied an entry that was proposed after it started.
 *
 * <p>Invariant: a leader holds every committed entry, even if one disk among its voters was rolled
 * back. A committed entry reached a majority. A majority of proven voters shares a member with that
 * one, who remembers it. So does any group one larger than a majority, since it shares two. While a
 * coordinator is being replaced, every rule must hold in both groups, as in Raft's joint consensus.
 *
 * @param index of the log's entry that holds this configuration; negative if none does
 * @param previous the group that is being left; otherwise empty
 */
record VoterConfiguration(long index, List<NodeId> current, List<NodeId> previous) {
  static final VoterConfiguration NONE = new VoterConfiguration(-1, List.of(), List.of());

  /** The members of either group, sorted. */
  List<NodeId> all() {
    return Stream.concat(current.stream(), previous.stream()).distinct().sorted().toList();
  }

  boolean contains(NodeId node) {
    return current.contains(node) || previous.contains(node);
  }

  VoterConfiguration replacing(Optional<NodeId> leaving, Optional<NodeId> successor) {
    Stream<NodeId> staying = current.stream().filter(node -> !leaving.equals(Optional.of(node)));
    return new VoterConfiguration(
        index, Stream.concat(staying, successor.stream()).toList(), List.of());
  }

  boolean isJoint() {
    return !previous.isEmpty();
  }

  /** Whether the node is in both groups. Ratis lets no other stand for election after a restart. */
  boolean stays(NodeId node) {
    return groups().allMatch(group -> group.contains(node));
  }

  boolean isMajority(Collection<NodeId> nodes) {
    return !current.isEmpty() && groups().allMatch(group -> count(group, nodes) > group.size() / 2);
  }

  /** Whether these votes, the candidate's among them, suffice although some are unproven. */
  boolean isLargerQuorum(Collection<NodeId> votes) {
    return !current.isEmpty() && groups().allMatch(group -> count(group, votes) >= larger(group));
  }

  /**
   * Whether an unproven coordinator has heard enough others' terms to follow anyone: enough to meet
   * every majority that it may have been part of. Otherwise it could help a deposed leader to
   * commit, having forgotten that it voted for the next.
   */
  boolean areEnoughWitnesses(NodeId unproven, Collection<NodeId> witnesses) {
    return !current.isEmpty()
        && groups()
            .filter(group -> group.contains(unproven))
            .allMatch(group -> count(group, witnesses) + 1 >= larger(group));
  }

  private Stream<List<NodeId>> groups() {
    return previous.isEmpty() ? Stream.of(current) : Stream.of(current, previous);
  }

  private static int larger(List<NodeId> group) {
    return Math.min(group.size(), group.size() / 2 + 2);
  }

  private static long count(List<NodeId> group, Collection<NodeId> nodes) {
    return group.stream().filter(nodes::contains).count();
  }
}
