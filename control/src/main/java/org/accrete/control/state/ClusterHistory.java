package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * Which cluster this is, and which leaders made its state.
 *
 * <p>Invariant: a node acts only on a state whose history includes the last one that it acted on. A
 * node deletes the files that the state does not name, so any other state would destroy data.
 * Coordinators that all start on old folders keep the id, but begin a new term at a version that
 * nodes saw in another.
 *
 * @param build the code that the latest leader runs
 * @param terms the latest leader terms, oldest first
 */
@Tag(19)
public record ClusterHistory(@Tag(1) long cluster, @Tag(2) String build, @Tag(3) List<Term> terms)
    implements CatalogueEntry {
  static final ClusterHistory NONE = new ClusterHistory(0, "", List.of());

  /** A node that has been away for more terms than this cannot be checked. */
  private static final int MOST_TERMS = 1024;

  /** One leader's term, by its {@link LogEntry#author}. */
  public record Term(@Tag(1) long id, @Tag(2) long firstVersion) {}

  /**
   * A log that began with no {@link FirstState} takes the id of its first term, which is random.
   */
  public ClusterHistory with(Term term, String leadersBuild) {
    Stream<Term> earlier = terms.stream().skip(terms.size() < MOST_TERMS ? 0 : 1);
    return new ClusterHistory(
        terms.isEmpty() ? term.id | 1 : cluster,
        leadersBuild,
        Stream.concat(earlier, Stream.of(term)).toList());
  }

  /** The position of a version of the latest term. */
  public HistoryPosition at(long version) {
    return new HistoryPosition(cluster, terms.isEmpty() ? 0 : terms.getLast().id, version);
  }

  /** Whether the position is of this cluster, but older than every term that is still listed. */
  public boolean hasForgotten(HistoryPosition position) {
    return position.cluster() == cluster
        && position.version() > 0
        && terms.stream().limit(1).anyMatch(oldest -> position.version() < oldest.firstVersion);
  }

  /** Also true of a position that this history {@linkplain #hasForgotten has forgotten}. */
  public boolean includes(HistoryPosition position) {
    if (position.cluster() != cluster) {
      return !position.hasCluster();
    }
    return terms.reversed().stream()
        .filter(term -> term.firstVersion <= position.version())
        .findFirst()
        .map(term -> term.id == position.term())
        .orElse(true);
  }

  /** Why the node, whose folder is at that position, cannot be a member; nothing if it can. */
  public Optional<String> reasonNotToLead(NodeId node, HistoryPosition position) {
    return includes(position) ? Optional.empty() : Optional.of(describeMismatch(node, position));
  }

  /** Why a client that has seen this position is refused, if it is. Its word stops nobody else. */
  public Optional<String> reasonNotToServe(HistoryPosition seen) {
    return seen.cluster() != cluster || includes(seen)
        ? Optional.empty()
        : Optional.of(
            "this client has seen decisions that the cluster lacks, so the cluster was restored"
                + " from a backup, or is one of two copies. Its operator should start the right"
                + " one, or run `accrete recover`. To use it as it is, delete ~/.accrete/seen,"
                + " or for the console, the browser's stored data");
  }

  /** For the operator, of a node whose position this history lacks. */
  public String describeMismatch(NodeId node, HistoryPosition position) {
    String cause =
        position.cluster() == cluster
            ? "has seen decisions that the coordinators' log lacks, so the coordinators were"
                + " started on old folders"
            : "belongs to cluster %s, and the coordinators to %s, so one or the other was started on an empty or a wrong folder"
                .formatted(
                    HistoryPosition.format(position.cluster()),
                    terms.isEmpty() ? "none" : HistoryPosition.format(cluster));
    return "node %s stays out of the cluster: it %s. Nothing was deleted; see 'A wrong folder' in docs/operations/repair.md"
        .formatted(node, cause);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.CLUSTER_HISTORY, 0);
  }
}
