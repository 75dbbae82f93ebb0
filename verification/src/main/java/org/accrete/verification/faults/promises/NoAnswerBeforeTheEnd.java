package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.base.query.QueryState;
import org.accrete.cluster.api.Output;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;
import org.accrete.verification.faults.history.Seen;

/** Promise 2: until a query is complete, its status has no outputs and its pages are refused. */
final class NoAnswerBeforeTheEnd implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<Seen<Output.Page>> pages =
        history.replies("GET queries/.*format=json&limit=1", Output.Page.class).toList();
    return history.lives().stream().flatMap(life -> breaches(life, pages));
  }

  private static Stream<String> breaches(Life life, List<Seen<Output.Page>> pages) {
    long firstPage =
        pages.stream()
            .filter(page -> life.isTargetOf(page.exchange(), "/outputs/"))
            .mapToLong(Seen::answered)
            .min()
            .orElse(Long.MAX_VALUE);
    return life.statuses().stream()
        .filter(seen -> seen.value().state() != QueryState.COMPLETE)
        .filter(seen -> !seen.value().outputs().isEmpty() || seen.sent() > firstPage)
        .map(seen ->
            "%s had given out an answer, but was %s %s"
                .formatted(life.name(), seen.value().state(), seen.where()))
        .limit(1);
  }
}
