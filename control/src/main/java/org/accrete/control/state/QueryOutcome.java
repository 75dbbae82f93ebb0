package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import org.accrete.control.api.NameLimit;
import org.accrete.core.query.QueryState;
import org.accrete.core.wire.Tag;

/**
 * How a query ended. It never changes.
 *
 * @param answers by output or counted relation, its table; none unless the query is complete, or
 *     only its save was refused
 * @param sequence higher than that of any snapshot taken while it ran
 * @param notes why outputs are empty
 */
@Tag(15)
public record QueryOutcome(
    @Tag(1) long query,
    @Tag(2) QueryState state,
    @Tag(3) String reason,
    @Tag(4) long atMillis,
    @Tag(5) Map<String, Long> answers,
    @Tag(6) long sequence,
    @Tag(7) List<String> notes)
    implements CatalogueEntry {
  /** Every listing has the reason, and programs choose what is quoted in it. */
  public static final int LONGEST_REASON = 4000;

  /** Also shortens what an earlier build has stored. */
  public QueryOutcome {
    reason = NameLimit.shortened(reason, LONGEST_REASON);
    notes = notes.stream().map(note -> NameLimit.shortened(note, LONGEST_REASON)).toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.OUTCOME, query);
  }
}
