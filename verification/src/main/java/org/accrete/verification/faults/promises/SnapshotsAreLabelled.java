package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.base.query.QueryState;
import org.accrete.cluster.api.Output;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;
import org.accrete.verification.faults.history.Seen;

/**
 * Promise 5: a snapshot is called complete only once its query is, and the pages of one that is in
 * progress say so too.
 */
final class SnapshotsAreLabelled implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<Seen<Output.Page>> completePages =
        history
            .replies("GET queries/.*format=json.*&snapshot=.*", Output.Page.class)
            .filter(page -> page.value().complete())
            .toList();
    return history.lives().stream()
        .flatMap(life ->
            life.snapshots().stream()
                .filter(snapshot -> isMislabelled(life, snapshot, completePages))
                .map(snapshot ->
                    "snapshot %d of %s was in progress, but called complete"
                        .formatted(snapshot.snapshot(), life.name())));
  }

  private static boolean isMislabelled(Life life, Read snapshot, List<Seen<Output.Page>> pages) {
    if (snapshot.complete()) {
      return life.statuses().stream()
          .anyMatch(seen ->
              seen.sent() > snapshot.ended() && seen.value().state() != QueryState.COMPLETE);
    }
    return pages.stream()
        .map(Seen::exchange)
        .anyMatch(page ->
            life.isTargetOf(page, "/outputs/")
                && page.target().endsWith("&snapshot=" + snapshot.snapshot()));
  }
}
