package org.accrete.control.state;

import java.util.Map;
import org.accrete.core.query.QueryState;

/**
 * How a query ended. It never changes.
 *
 * @param answers by output or counted relation, its table; none unless the query is complete
 * @param sequence higher than that of any snapshot taken while it ran
 */
public record QueryOutcome(
    long query,
    QueryState state,
    String reason,
    long atMillis,
    Map<String, Long> answers,
    long sequence)
    implements CatalogueEntry {

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.OUTCOME, query);
  }
}
