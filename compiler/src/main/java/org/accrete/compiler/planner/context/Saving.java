package org.accrete.compiler.planner.context;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.plan.Table;

/**
 * What the planner is told of a query whose outputs are saved.
 *
 * @param outputs those that are to be saved
 * @param formerInputs present if the query refreshes an earlier save: by their names in {@link
 *     PlanningContext#stored}, the rows that the earlier query read. What that query derived is
 *     among the stored relations too, under {@link StoredNames#former}.
 */
public record Saving(List<String> outputs, Optional<Map<String, List<Table.Span>>> formerInputs) {}
