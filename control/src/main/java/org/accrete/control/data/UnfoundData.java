package org.accrete.control.data;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.QueryOutcome;
import org.accrete.core.rows.RelationSchema;

/**
 * The relations and small answers whose files a recovered cluster has yet to find. Their rows may
 * be in files that only a later record or archive names, and any node that is away may hold that.
 *
 * <p>Invariant: their data sets gain nothing, so adopting such a record undoes no change.
 */
public final class UnfoundData {
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  UnfoundData(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  /** Records what the nodes now report, and says whether anything has still to be found. */
  public boolean search() {
    List<DatasetEntry> datasets = state.all(DatasetEntry.class);
    List<Long> answered =
        state.all(QueryOutcome.class).stream()
            .flatMap(QueryOutcome::slices)
            .map(slice -> slice.part().table())
            .toList();
    Stream<Long> all = datasets.stream().flatMap(dataset -> dataset.tables().stream());
    List<Long> found =
        among(Stream.concat(all, answered.stream())).stream()
            .filter(replicaTracker::isAvailable)
            .toList();
    if (!found.isEmpty()) {
      workingState.put(state.get(LostDecisions.class, 0).withFound(found));
    }
    Stream<Long> stored =
        datasets.stream()
            .flatMap(dataset -> dataset.relations().stream())
            .flatMap(relation -> relation.allTables().stream());
    return !among(Stream.concat(stored, answered.stream())).isEmpty();
  }

  /** The tables that lost decisions may have freed: no node has them, or has had them since. */
  public Set<Long> lost() {
    return Set.copyOf(among(replicaTracker.unavailable().stream()));
  }

  void checkLoad(LoadRequest load) {
    checkAddition(load.dataset(), load.replacesRelations() ? load.relations() : List.of());
  }

  /** Refuses an addition to the data set, unless it replaces all that is missing there. */
  void checkAddition(String name, List<RelationSchema> replaced) {
    if (state.count(LostDecisions.class) == 0) {
      return;
    }
    List<String> names = replaced.stream().map(RelationSchema::relation).toList();
    for (DatasetEntry version : state.versionsOf(name)) {
      for (DatasetEntry.StoredRelation relation : version.relations()) {
        List<Long> tables =
            among(
                relation.allTables().stream().filter(table -> !replicaTracker.isAvailable(table)));
        if (!tables.isEmpty() && (version.isTag() || !names.contains(relation.name()))) {
          throw refusal(version, relation.name(), tables);
        }
      }
    }
  }

  private Refusal refusal(DatasetEntry version, String relation, List<Long> tables) {
    String cause =
        "the files of %s in data set %s have not been found since the recovery"
            .formatted(relation, version.name());
    return Collections.disjoint(tables, replicaTracker.lastReportedUnavailable())
        ? Refusal.unavailable(cause + "; the nodes are still looking")
        : Refusal.badRequest(
            "%s, and a change would lose them for good. Start any node that is missing (%s), or give them up: %s"
                .formatted(
                    cause,
                    replicaTracker.describeDownNodes(),
                    version.isTag() ? "remove that tag" : "drop or replace that relation"));
  }

  /** Those of these tables that have yet to be found. */
  public List<Long> among(Stream<Long> tables) {
    return state.find(LostDecisions.class, 0).map(gap -> gap.unfound(tables)).orElse(List.of());
  }
}
