package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.simulation.SimulationRecord;

/**
 * What a backup records of a data set, at one moment. The maps are by relation.
 *
 * @param keys the columns that the owner chose to cluster them by
 */
public record BackupFacts(
    Map<String, QueryResult.Relation> relations,
    List<Save> saves,
    Optional<SimulationRecord> simulation,
    Map<String, String> keys,
    Map<String, RelationHistory> histories) {}
