package org.accrete.core.simulation;

import org.accrete.core.wire.Tag;

/**
 * Where a load found its snapshots. Two runs may agree in all else that a data set records.
 *
 * @param folder a digest of the folder's path
 * @param settings a digest of every parameter and build option in the latest snapshot
 */
public record RunSource(@Tag(1) String folder, @Tag(2) String settings) {}
