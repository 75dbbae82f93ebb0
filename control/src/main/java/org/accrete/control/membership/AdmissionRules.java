package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;

/**
 * Keeps out a second holder of one folder, and keeps a cluster that was made for one host there.
 *
 * <p>A host that has every coordinator can elect a leader alone, and so can any backup of it. If
 * the cluster left that host, such a backup would serve its clients from an old log. So it leaves
 * only by {@code accrete recover}, whose new credentials no backup has.
 */
final class AdmissionRules {
  private final LeaderContext context;
  private final Catalogue state;
  private final RefusedNodes refusedNodes;
  private final Predicate<NodeIdentity> isKnownToRun;

  AdmissionRules(
      LeaderContext context,
      Catalogue state,
      RefusedNodes refusedNodes,
      Predicate<NodeIdentity> isKnownToRun) {
    this.context = context;
    this.state = state;
    this.refusedNodes = refusedNodes;
    this.isKnownToRun = isKnownToRun;
  }

  /** Whether the node may ask to join. If not, it is told why. */
  boolean allow(NodeIdentity joiner) {
    return hasAllowedHost(joiner) && hasOwnFolder(joiner, List.of());
  }

  /** Those that may be admitted together. */
  List<NodeIdentity> withoutCopies(List<NodeIdentity> joiners) {
    List<NodeIdentity> admitted = new ArrayList<>();
    for (NodeIdentity joiner : joiners) {
      if (hasOwnFolder(joiner, admitted)) {
        admitted.add(joiner);
      }
    }
    return admitted;
  }

  private boolean hasAllowedHost(NodeIdentity joiner) {
    List<NodeId> coordinators = context.consensus().voters().members();
    String host = context.self().host();
    if (state.epoch().redundant()
        || !context.consensus().isResizable()
        || joiner.host().equals(host)
        || coordinators.contains(joiner.id())) {
      return true;
    }
    // Otherwise a coordinator has yet to join, and may be on another host.
    if (coordinators.stream().map(state::hostOf).allMatch(host::equals)) {
      refusedNodes.refuse(
          joiner.id(),
          ("node %s stays out: this cluster was made for the one host %s. Give it coordinators on"
                  + " several hosts with `accrete recover`; see 'Machines' in"
                  + " docs/operations/cluster.md")
              .formatted(joiner.id(), host));
    }
    return false;
  }

  /** A holder that is silent may be this very node, from before it changed its address. */
  private boolean hasOwnFolder(NodeIdentity joiner, List<NodeIdentity> admitted) {
    Predicate<NodeIdentity> isCopy =
        other ->
            !joiner.folder().isEmpty()
                && other.folder().equals(joiner.folder())
                && !other.id().equals(joiner.id());
    Optional<NodeIdentity> holder =
        Stream.concat(
                Stream.concat(Stream.of(context.self()), admitted.stream()).filter(isCopy),
                state.view().live().stream().map(Member::identity).filter(isCopy.and(isKnownToRun)))
            .findFirst();
    holder.ifPresent(other ->
        refusedNodes.refuse(
            joiner.id(),
            ("node %s stays out: its folder and that of the running node %s are copies of one"
                    + " folder. Give the one that has the copy an empty folder")
                .formatted(joiner.id(), other.id())));
    return holder.isEmpty();
  }
}
