package org.accrete.control.data;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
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
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  /** Reports lapse with each report version, but a table that was found once has not been freed. */
  private final Set<Long> found = new HashSet<>();

  UnfoundData(Catalogue state, ReplicaTracker replicaTracker) {
    this.state = state;
    this.replicaTracker = replicaTracker;
  }

  /** Notes what the nodes now report, and says whether anything has still to be found. */
  public boolean search() {
    Stream<Long> stored =
        state.all(DatasetEntry.class).stream()
            .flatMap(dataset -> dataset.relations().stream())
            .flatMap(relation -> relation.allTables().stream());
    Stream<Long> answered =
        state.all(QueryOutcome.class).stream()
            .flatMap(QueryOutcome::slices)
            .map(slice -> slice.part().table());
    List<Long> sought = unfound(Stream.concat(stored, answered).distinct());
    sought.stream().filter(replicaTracker::isAvailable).forEach(found::add);
    return !found.containsAll(sought);
  }

  void checkLoad(LoadRequest load) {
    checkAddition(load.dataset(), load.replacesRelations() ? load.relations() : List.of());
  }

  /** Refuses an addition to the data set, unless it replaces all that is missing there. */
  void checkAddition(String name, List<RelationSchema> replaced) {
    if (state.count(LostDecisions.class) == 0 || !search()) {
      return;
    }
    List<String> names = replaced.stream().map(RelationSchema::relation).toList();
    for (DatasetEntry version : state.versionsOf(name)) {
      for (DatasetEntry.StoredRelation relation : version.relations()) {
        List<Long> tables = unfound(relation.allTables().stream());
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

  private List<Long> unfound(Stream<Long> tables) {
    Optional<LostDecisions> gap = state.find(LostDecisions.class, 0);
    long firstOwn = gap.map(LostDecisions::firstOwnTable).orElse(0L);
    return tables.filter(each -> each < firstOwn && !found.contains(each)).toList();
  }
}
