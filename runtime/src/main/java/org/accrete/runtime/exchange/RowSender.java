package org.accrete.runtime.exchange;

import org.accrete.runtime.port.Rewind;

/** Where operators send the rows that they emit or exchange. */
public interface RowSender {
  /** Whether a fragment that sends to stores, and on this level, may produce another vector. */
  boolean hasCredit(int level);

  /** Sends rows that follow from a firing of the given generation, from partition {@code from}. */
  void send(int channel, long[][] columns, int count, int cause, int from);

  /** The generation of what fires now. A task has no generations, and so stays in the first. */
  default int generation() {
    return Rewind.NOTHING + 1;
  }

  /** Says whether the next rows are needed only by restored partitions. It may be ignored. */
  default void restrictToRestored(boolean toThoseBehind) {}
}
