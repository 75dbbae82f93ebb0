package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import org.accrete.base.rows.Heading;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;

/**
 * A query as it was accepted. It has either {@link Work} or an {@link Ending}.
 *
 * @param wallMillis the date, to show to users
 * @param stored by relation, the data set's tables at that moment
 * @param outputs the relations with an {@code .output} directive
 */
public record Submission(
    long query,
    Caller caller,
    QueryRequest request,
    long atMillis,
    long wallMillis,
    Map<String, List<Long>> stored,
    List<Heading> outputs)
    implements Entry {

  public List<Long> storedTables() {
    return stored.values().stream().flatMap(List::stream).toList();
  }

  /** Without what only a running query needs. */
  public Submission ended() {
    return new Submission(
        query, caller, request.withoutFacts(), atMillis, wallMillis, Map.of(), outputs);
  }

  @Override
  public Key key() {
    return Key.of(Kind.SUBMISSION, query);
  }
}
