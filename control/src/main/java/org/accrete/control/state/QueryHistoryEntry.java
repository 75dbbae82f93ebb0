package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.QueryReport;
import org.accrete.core.wire.Tag;

/** What has happened to a query, apart from its running stage. Nothing is decided from it. */
@Tag(14)
public record QueryHistoryEntry(
    @Tag(1) long query,
    @Tag(2) long joined,
    @Tag(3) long bytesSent,
    @Tag(4) List<QueryReport.Stage> stages,
    @Tag(5) List<Recovery> recoveries)
    implements CatalogueEntry {

  /** A fault, the epoch that it ended, and when everything that it cost had been redone. */
  public record Recovery(
      @Tag(1) String cause,
      @Tag(2) long epoch,
      @Tag(3) long atMillis,
      @Tag(4) Optional<Long> redoneAtMillis) {
    public Recovery redoneAt(long millis) {
      return redoneAtMillis.isPresent()
          ? this
          : new Recovery(cause, epoch, atMillis, Optional.of(millis));
    }
  }

  public static QueryHistoryEntry empty(long query) {
    return new QueryHistoryEntry(query, 0, 0, List.of(), List.of());
  }

  public QueryHistoryEntry withStage(QueryReport.Stage stage, long moreJoined, long moreBytes) {
    List<QueryReport.Stage> longer = Stream.concat(stages.stream(), Stream.of(stage)).toList();
    return new QueryHistoryEntry(
        query, joined + moreJoined, bytesSent + moreBytes, longer, recoveries);
  }

  public QueryHistoryEntry withSetbacks(List<Recovery> replacement) {
    return new QueryHistoryEntry(query, joined, bytesSent, stages, List.copyOf(replacement));
  }

  /** The latest fault, unless the query has got over it. */
  public Optional<Recovery> openSetback() {
    return recoveries.isEmpty() || recoveries.getLast().redoneAtMillis.isPresent()
        ? Optional.empty()
        : Optional.of(recoveries.getLast());
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.HISTORY, query);
  }
}
