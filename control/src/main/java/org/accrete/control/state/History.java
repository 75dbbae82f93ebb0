package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.QueryStatus;

/** What has happened to a query, apart from its running stage. Nothing is decided from it. */
public record History(
    long query, long joined, long bytesSent, List<QueryStatus.Stage> stages, List<Setback> setbacks)
    implements Entry {

  /** A fault, the epoch that it ended, and when everything that it cost had been redone. */
  public record Setback(String cause, long epoch, long atMillis, Optional<Long> redoneAtMillis) {
    public Setback redoneAt(long millis) {
      return redoneAtMillis.isPresent()
          ? this
          : new Setback(cause, epoch, atMillis, Optional.of(millis));
    }
  }

  public static History empty(long query) {
    return new History(query, 0, 0, List.of(), List.of());
  }

  public History withStage(QueryStatus.Stage stage, long moreJoined, long moreBytes) {
    List<QueryStatus.Stage> longer = Stream.concat(stages.stream(), Stream.of(stage)).toList();
    return new History(query, joined + moreJoined, bytesSent + moreBytes, longer, setbacks);
  }

  public History withSetbacks(List<Setback> replacement) {
    return new History(query, joined, bytesSent, stages, List.copyOf(replacement));
  }

  /** The latest fault, unless the query has got over it. */
  public Optional<Setback> openSetback() {
    return setbacks.isEmpty() || setbacks.getLast().redoneAtMillis.isPresent()
        ? Optional.empty()
        : Optional.of(setbacks.getLast());
  }

  @Override
  public Key key() {
    return Key.of(Kind.HISTORY, query);
  }
}
