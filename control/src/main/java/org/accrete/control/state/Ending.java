package org.accrete.control.state;

import java.util.Map;
import org.accrete.base.query.QueryState;

/**
 * How a query ended. It never changes.
 *
 * @param answers by output or counted relation, its table; none unless the query is complete
 * @param sequence higher than that of any snapshot taken while it ran
 */
public record Ending(
    long query,
    QueryState state,
    String reason,
    long atMillis,
    Map<String, Long> answers,
    long sequence)
    implements Entry {

  @Override
  public Key key() {
    return Key.of(Kind.ENDING, query);
  }
}
