package org.accrete.runtime.exchange;

/** Where operators send the rows that they emit or exchange. */
public interface RowSender {
  /** Whether a fragment that sends to stores, and on this level, may produce another vector. */
  boolean hasCredit(int level);

  /** Sends rows that follow from a firing of the given generation, from partition {@code from}. */
  void send(int channel, long[][] columns, int count, int cause, int from);
}
