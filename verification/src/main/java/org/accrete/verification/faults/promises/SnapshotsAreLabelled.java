package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.OutputInfo;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/**
 * Promise 5: a snapshot is called complete only once its query is, and the pages of one that is in
 * progress say so too.
 */
final class SnapshotsAreLabelled implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<TimedReply<OutputInfo.Page>> completePages =
        history
            .replies("GET queries/.*format=json.*&snapshot=.*", OutputInfo.Page.class)
            .filter(page -> page.value().complete())
            .toList();
    return history.queries().stream()
        .flatMap(query ->
            query.snapshots().stream()
                .filter(snapshot -> isMislabelled(query, snapshot, completePages))
                .map(snapshot ->
                    "snapshot %d of %s was in progress, but called complete"
                        .formatted(snapshot.snapshot(), query.name())));
  }

  private static boolean isMislabelled(
      QueryHistory query, Read snapshot, List<TimedReply<OutputInfo.Page>> pages) {
    if (snapshot.complete()) {
      return query.statuses().stream()
          .anyMatch(seen ->
              seen.sent() > snapshot.ended() && seen.value().state() != QueryState.COMPLETE);
    }
    return pages.stream()
        .map(TimedReply::exchange)
        .anyMatch(page ->
            query.isTargetOf(page, "/outputs/")
                && page.target().endsWith("&snapshot=" + snapshot.snapshot()));
  }
}
