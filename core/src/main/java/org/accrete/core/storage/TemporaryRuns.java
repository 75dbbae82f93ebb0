package org.accrete.core.storage;

import org.accrete.core.table.Part;

/**
 * Names the runs that a store writes while it grows. They are parts of the store's table that are
 * never committed, so every node deletes them when the stage ends.
 */
public final class TemporaryRuns {
  private static final int FIRST_ORDINAL = 1 << 30;

  /** No run has this ordinal or a higher one, and nor has any block that a task makes. */
  public static final int END_ORDINAL = 2047 << 20;

  private TemporaryRuns() {}

  /** The {@link Part#ordinal} of a partition's run of this number. */
  public static int ordinal(int number) {
    return FIRST_ORDINAL + number;
  }

  public static boolean contains(Part part) {
    return part.ordinal() >= FIRST_ORDINAL && part.ordinal() < END_ORDINAL;
  }
}
