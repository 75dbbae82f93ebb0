package org.accrete.control.query;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.query.FairShare;

/**
 * Decides which queries run and which wait.
 *
 * <p>A query is small or heavy, by its {@link ServiceClass}. Heavy ones share a few places. Others
 * have places of their own, which they soon leave by ending or by turning heavy, so a lookup does
 * not wait behind long work. Among those waiting, the analyst with the fewest running is first.
 *
 * <p>No analyst can take all places: each has a {@link FairShare} of them, and one with nothing
 * running, or nothing heavy, has a place in reserve.
 *
 * <p>No plan tells a lookup from a recursion that will reach everything. One that proves heavy when
 * there is no place for it waits: it gives up the little that it has done, or is suspended.
 */
final class QueryAdmission {
  static final String NO_PLACE = "the cluster is running as many queries of this size as it can";

  private static final int MOST_HEAVY = 8;

  /** Beyond those, so many analysts may each have one heavy query running. */
  private static final int MOST_HEAVY_ANALYSTS = 12;

  private static final int MOST_HEAVY_CLUSTERINGS = 3;
  private static final int MOST_LIGHT = 12;
  private static final int MOST_RUNNING = 32;

  /** Beyond those, only analysts with nothing running are let in, up to this many queries. */
  private static final int MOST_RUNNING_WITH_RESERVE = 64;

  private QueryAdmission() {}

  static boolean isRunning(ActiveQuery run) {
    return run.admitted && !run.suspended;
  }

  /** The order in which to offer places. */
  static Comparator<ActiveQuery> fairOrder(Collection<ActiveQuery> runs) {
    Map<String, Integer> running = new HashMap<>();
    runs.stream()
        .filter(QueryAdmission::isRunning)
        .forEach(r -> running.merge(r.analyst(), 1, Integer::sum));
    return Comparator.comparingInt((ActiveQuery run) -> running.getOrDefault(run.analyst(), 0))
        .thenComparingLong(run -> Math.abs(run.id()));
  }

  /** Gives the query a place for this stage, if there is one. */
  static boolean admit(
      ActiveQuery run, StagePlan stage, Collection<ActiveQuery> runs, long nowMillis) {
    boolean heavyStage = run.requeued || ServiceClass.isHeavy(stage);
    if (run.submission.isClustering()) {
      return admitClustering(run, heavyStage, runs);
    }
    if (run.admitted
        && (!heavyStage
            || run.heavy
            || (ServiceClass.isHeavy(run, nowMillis) && takeHeavyPlace(run, runs)))) {
      return true;
    }
    List<ActiveQuery> others =
        runs.stream()
            .filter(other -> other.admitted && other != run && !other.submission.isClustering())
            .toList();
    List<ActiveQuery> heavy =
        others.stream().filter(other -> ServiceClass.isHeavy(other, nowMillis)).toList();
    long own = others.stream().filter(other -> other.analyst().equals(run.analyst())).count();
    boolean hasShare =
        own == 0
            ? others.size() < MOST_RUNNING_WITH_RESERVE
            : FairShare.allows(own, others.size(), MOST_RUNNING);
    boolean wasAdmitted = run.admitted;
    run.admitted =
        hasShare
            && (heavyStage ? hasHeavyPlace(run, heavy) : others.size() - heavy.size() < MOST_LIGHT);
    run.requeued |= wasAdmitted && !run.admitted;
    run.heavy = run.admitted && heavyStage;
    run.admittedAtMillis = nowMillis;
    return run.admitted;
  }

  /** Rewrites have places of their own, since a query may hold its place for hours. */
  private static boolean admitClustering(
      ActiveQuery run, boolean heavy, Collection<ActiveQuery> runs) {
    List<ActiveQuery> alike =
        runs.stream()
            .filter(other -> other != run && other.submission.isClustering())
            .filter(other -> other.admitted && other.heavy == heavy)
            .toList();
    run.admitted = alike.size() < (heavy ? MOST_HEAVY_CLUSTERINGS : MOST_LIGHT);
    run.heavy = run.admitted && heavy;
    return run.admitted;
  }

  /** Gives a query that was let in as a small one a place for heavy ones, if there is one. */
  static boolean takeHeavyPlace(ActiveQuery run, Collection<ActiveQuery> runs) {
    run.heavy =
        run.submission.isClustering()
            || hasHeavyPlace(
                run,
                runs.stream()
                    .filter(other -> other.heavy && !other.submission.isClustering())
                    .toList());
    return run.heavy;
  }

  private static boolean hasHeavyPlace(ActiveQuery run, List<ActiveQuery> allHeavy) {
    List<ActiveQuery> heavy = allHeavy.stream().filter(QueryAdmission::isRunning).toList();
    boolean hasOne =
        heavy.stream().anyMatch(other -> other.heavy && other.analyst().equals(run.analyst()));
    return heavy.size() < MOST_HEAVY
        || (!hasOne
            && heavy.stream().map(ActiveQuery::analyst).distinct().count() < MOST_HEAVY_ANALYSTS);
  }
}
