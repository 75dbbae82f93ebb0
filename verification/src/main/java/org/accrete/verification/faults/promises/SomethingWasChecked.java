package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.History;

/** The other checkers object to nothing in an empty record, so a record must show some work. */
final class SomethingWasChecked implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<String> missing = new ArrayList<>();
    if (history.queries().stream().noneMatch(query -> query.endedAs(QueryState.COMPLETE))) {
      missing.add("no query was complete");
    }
    if (history.clusters().isEmpty()) {
      missing.add("the cluster never gave its status");
    }
    return missing.stream();
  }
}
