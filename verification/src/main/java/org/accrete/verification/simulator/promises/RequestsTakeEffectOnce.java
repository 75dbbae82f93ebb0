package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.QueryReport;

/** However often submissions were repeated, the cluster lists one query for each. */
final class RequestsTakeEffectOnce implements Promise {
  private final List<Long> submitted = new ArrayList<>();

  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.Submitted submission) {
      submitted.add(submission.query());
    } else if (observation instanceof Observation.Listed(List<QueryReport> queries)) {
      List<Long> listed = queries.stream().map(QueryReport::id).sorted().toList();
      require(
          listed.equals(submitted.stream().sorted().toList()),
          () -> "clients submitted %s, but the cluster lists %s".formatted(submitted, listed));
    }
  }
}
