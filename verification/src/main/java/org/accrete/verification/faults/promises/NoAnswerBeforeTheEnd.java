package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.OutputInfo;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/** Promise 2: until a query is complete, its status has no outputs and its pages are refused. */
final class NoAnswerBeforeTheEnd implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<TimedReply<OutputInfo.Page>> pages =
        history.replies("GET queries/.*format=json&limit=1", OutputInfo.Page.class).toList();
    return history.queries().stream().flatMap(query -> breaches(query, pages));
  }

  private static Stream<String> breaches(
      QueryHistory query, List<TimedReply<OutputInfo.Page>> pages) {
    long firstPage =
        pages.stream()
            .filter(page -> query.isTargetOf(page.exchange(), "/outputs/"))
            .mapToLong(TimedReply::answered)
            .min()
            .orElse(Long.MAX_VALUE);
    return query.statuses().stream()
        .filter(seen -> seen.value().state() != QueryState.COMPLETE)
        .filter(seen -> !seen.value().outputs().isEmpty() || seen.sent() > firstPage)
        .map(seen ->
            "%s had given out an answer, but was %s %s"
                .formatted(query.name(), seen.value().state(), seen.where()))
        .limit(1);
  }
}
