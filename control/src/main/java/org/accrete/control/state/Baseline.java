package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import org.accrete.core.plan.Table;
import org.accrete.core.wire.Tag;

/**
 * What a refresh needs to continue from a save. With none of it, everything is computed again.
 *
 * @param inputs by the name that the planner knows them under, the rows that the query read
 * @param relations by the planner's identity for it, the stored name of an output or intermediate
 */
public record Baseline(
    @Tag(1) Map<String, List<Table.Span>> inputs, @Tag(2) Map<String, String> relations) {
  public static final Baseline NONE = new Baseline(Map.of(), Map.of());
}
