package org.accrete.control.api;

import org.accrete.core.wire.Tag;

/** What a load is doing, as its watchers see it. */
public enum LoadPhase {
  /** Its rows are read, and stored as blocks. */
  @Tag(1)
  STORING,
  @Tag(2)
  CLUSTERING,
  /** Its tables are made, and wait for their last copies. A loss may send it back to clustering. */
  @Tag(3)
  COPYING,
  @Tag(4)
  COMMITTED
}
