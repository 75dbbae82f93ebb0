package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.RowSample;
import org.jspecify.annotations.Nullable;

/**
 * Promise 5: from one snapshot to the next, and on to the answer, no row goes away and no value
 * gets worse. So no snapshot has a row that the answer lacks, or a value beyond the final one.
 */
final class SnapshotsNeverRegress implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.queries().stream()
        .flatMap(query -> Stream.concat(breaches(query), surpluses(query)));
  }

  /** The answer need not have been read: it is known without the cluster. */
  private static Stream<String> surpluses(QueryHistory query) {
    List<String> surpluses = new ArrayList<>();
    for (Read snapshot : query.snapshots()) {
      query
          .asked()
          .expected()
          .outputs()
          .forEach((relation, fixpoint) -> {
            RowSample seen = snapshot.outputs().get(relation);
            if (seen != null && seen.whole().rows() > fixpoint.rows()) {
              surpluses.add(
                  "%s, in %s: %s has more rows than the fixpoint"
                      .formatted(query.name(), title(snapshot), relation));
            }
          });
    }
    return surpluses.stream();
  }

  private static Stream<String> breaches(QueryHistory query) {
    List<String> breaches = new ArrayList<>();
    for (int index = 1; index < query.reads().size(); index++) {
      Read earlier = query.reads().get(index - 1);
      Read later = query.reads().get(index);
      String between = "%s, from %s to %s: ".formatted(query.name(), title(earlier), title(later));
      if (earlier.snapshot() != null
          && later.snapshot() != null
          && later.snapshot() < earlier.snapshot()) {
        breaches.add(between + "the sequence fell");
      }
      earlier
          .outputs()
          .forEach((relation, rowSample) ->
              regress(rowSample, later.outputs().get(relation))
                  .ifPresent(how -> breaches.add(between + relation + " " + how)));
    }
    return breaches.stream();
  }

  private static Optional<String> regress(RowSample earlier, @Nullable RowSample later) {
    if (later == null || later.whole().rows() < earlier.whole().rows()) {
      return Optional.of("has fewer rows");
    }
    for (Map.Entry<Long, String> row : earlier.sample().entrySet()) {
      String value = later.sample().get(row.getKey());
      if (value == null) {
        return Optional.of("lost the row " + row);
      }
      int change = value.compareTo(row.getValue());
      if (earlier.mark() == Mark.MIN ? change > 0 : change < 0) {
        return Optional.of("went from " + row + " back to " + value);
      }
    }
    return Optional.empty();
  }

  private static String title(Read read) {
    return read.snapshot() == null ? "the answer" : "snapshot " + read.snapshot();
  }
}
