/**
 * The snapshots and group catalogues of GADGET-4, AREPO and SWIFT, as relations. {@link
 * SimulationFolder} finds each snapshot's files, and {@link SnapshotFiles} reads them. {@link
 * SimulationSurvey} gathers what their data set is to record.
 */
@NullMarked
package org.accrete.formats.simulation;

import org.jspecify.annotations.NullMarked;
