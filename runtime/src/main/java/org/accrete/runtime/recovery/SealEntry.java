package org.accrete.runtime.recovery;

import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** A file that a partition's seal has finished, as its {@link SealLog} lists it. */
public sealed interface SealEntry {
  int store();

  Part file();

  /**
   * A store's part.
   *
   * @param frozenAt what the partition called the rows that the part was made from
   */
  record Whole(int store, Part file, Statistics statistics, int frozenAt) implements SealEntry {}

  /**
   * The results of some of a reduction's groups, which are numbered in the order of their keys.
   *
   * @param keysHash of the keys of all groups before {@code endGroup}
   */
  record Piece(int store, Part file, long firstGroup, long endGroup, long keysHash)
      implements SealEntry {}
}
