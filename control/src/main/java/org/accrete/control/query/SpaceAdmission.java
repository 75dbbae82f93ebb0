package org.accrete.control.query;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.accrete.core.plan.StagePlan;

/**
 * Has a large query wait until the disks and the memory have room for it beside those that are
 * running. It goes by estimates, which the {@link SpaceManager} corrects. A query that is alone
 * always starts, unless it is certain not to fit.
 */
final class SpaceAdmission {
  /** At a query's peak, a stage's rows are in a spill, a checkpoint and two tables. */
  private static final int COPIES_ON_DISK = 4;

  /** A query that claims less than one part in this many of the disk and memory never waits. */
  private static final int SMALL_DIVISOR = 8;

  private SpaceAdmission() {}

  /** Why the stage can never run on this cluster, if that is so. */
  static Optional<String> impossibility(
      StagePlan plan, StageSize size, int copies, ClusterSpace space) {
    long leastBytes = size.leastBytes() * copies;
    long expectedBytes = Math.max(leastBytes, COPIES_ON_DISK * size.expected().rowBytes());
    // A disk that refuses writes may be about to lose its partitions, and then does not count.
    return leastBytes <= space.workingBytes() || space.refusal().isPresent()
        ? Optional.empty()
        : Optional.of(
            ("the disks are too small: %s needs at least %s on each node, and probably %s, but data"
                    + " sets and answers leave only %s; add nodes, or drop data sets or answers")
                .formatted(
                    plan.title(),
                    space.perNode(leastBytes),
                    space.perNode(expectedBytes),
                    space.perNode(space.workingBytes())));
  }

  /** Why the query must wait before it starts a stage of this size, if it must. */
  static Optional<String> reasonToWait(
      ActiveQuery run, StageSize size, ClusterSpace space, Collection<ActiveQuery> runs) {
    QuerySpace own = run.space;
    boolean hasItsRoom = own.running && !isSmall(own, space);
    own.diskClaim = Math.max(own.diskClaim, COPIES_ON_DISK * size.expected().rowBytes());
    own.memoryClaim = Math.max(own.memoryClaim, size.expected().memoryBytes());
    Optional<String> reason = hasItsRoom ? Optional.empty() : obstacle(run, space, runs);
    own.waiting = reason.isPresent();
    own.running &= !own.waiting;
    return reason;
  }

  /**
   * Matches the queries of analysts who have a large query that is overdue. Others do not wait for
   * what these claim: they run beside them, and spill.
   */
  static Predicate<ActiveQuery> ofOverdueAnalyst(Collection<ActiveQuery> runs, ClusterSpace space) {
    Set<String> analysts =
        runs.stream()
            .filter(run -> run.space.overdue && !isSmall(run.space, space))
            .map(ActiveQuery::analyst)
            .collect(Collectors.toSet());
    return run -> analysts.contains(run.analyst());
  }

  /** Those that wait go in order of submission, so that smaller ones cannot starve a large one. */
  private static Optional<String> obstacle(
      ActiveQuery run, ClusterSpace space, Collection<ActiveQuery> runs) {
    QuerySpace own = run.space;
    // Clustering needs little memory, and gives way by failing, so it never waits for a query.
    if (run.submission.isClustering() || (own.yieldedTo.isEmpty() && isSmall(own, space))) {
      return Optional.empty();
    }
    Predicate<ActiveQuery> overdue = ofOverdueAnalyst(runs, space);
    Predicate<ActiveQuery> hasPriority = overdue.test(run) ? _ -> true : overdue.negate();
    List<ActiveQuery> ahead =
        runs.stream()
            .filter(other -> other != run)
            .filter(other ->
                own.yieldedTo.contains(other.id())
                    || (other.space.running && !isSmall(other.space, space))
                    || (other.space.waiting && other.id() < run.id() && !other.space.hasHadItsTry))
            .filter(
                other -> other.space.running || (other.id() < run.id() && hasPriority.test(other)))
            .toList();
    List<ActiveQuery> rivals =
        ahead.stream()
            .filter(hasPriority)
            .filter(other -> !other.submission.isClustering())
            .toList();
    List<ActiveQuery> onDisk =
        ahead.stream().filter(hasPriority.or(_ -> own.hasHadItsTry)).toList();
    long disk = own.diskClaim + onDisk.stream().mapToLong(other -> other.space.diskClaim).sum();
    long memory = own.memoryClaim + rivals.stream().mapToLong(each -> each.space.memoryClaim).sum();
    boolean fits =
        disk <= space.workingBytes()
            && (memory <= space.memoryBytes() || rivals.isEmpty())
            && (own.hasHadItsTry ? onDisk : rivals)
                .stream().noneMatch(other -> own.yieldedTo.contains(other.id()));
    return fits || onDisk.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("it needs about %s of disk and %s of memory on each node, and waits for %s to"
                    + " make room")
                .formatted(
                    space.perNode(own.diskClaim),
                    space.perNode(own.memoryClaim),
                    onDisk.getLast().title()));
  }

  private static boolean isSmall(QuerySpace query, ClusterSpace space) {
    return query.diskClaim < space.workingBytes() / SMALL_DIVISOR
        && query.memoryClaim < space.memoryBytes() / SMALL_DIVISOR;
  }
}
