package org.accrete.client.api;

import java.util.Map;

/**
 * {@code POST /api/v1/queries/ID/snapshots}: the outputs so far.
 *
 * @param complete false while the query is in progress
 * @param sequence grows with each snapshot, and selects this one when pages are read
 */
public record SnapshotInfo(boolean complete, long sequence, Map<String, OutputInfo> outputs) {}
