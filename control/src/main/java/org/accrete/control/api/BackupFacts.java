package org.accrete.control.api;

import java.util.Map;
import org.accrete.core.rows.RelationHistory;

/**
 * What a backup records of a data set's relations, by name.
 *
 * @param keys the columns that the owner chose to cluster them by
 */
public record BackupFacts(Map<String, String> keys, Map<String, RelationHistory> histories) {}
