/**
 * The snapshots and group catalogues of GADGET-4, AREPO and SWIFT, as relations. {@link
 * SimulationFolder} finds each snapshot's files, and {@link SnapshotFiles} reads them.
 */
@NullMarked
package org.accrete.formats.simulation;

import org.jspecify.annotations.NullMarked;
