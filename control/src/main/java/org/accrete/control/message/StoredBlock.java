package org.accrete.control.message;

import org.accrete.control.state.LoadedBlock;

/** A block that is on disk, and the version of the holders for which it was placed. */
public record StoredBlock(LoadedBlock block, long holdersVersion) {}
