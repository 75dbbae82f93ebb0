package org.accrete.storage.download;

import org.accrete.core.table.Part;

/** Bounds the downloads that one pass over a list of missing parts keeps going. */
final class RepairSlots {
  /** Parts that nobody supplies must not hide the ones behind them, but searches cost messages. */
  static final int MAX_STUCK = 1024;

  private static final int MAX_UNDER_WAY = 6;

  private final PartFetcher fetcher;
  private int underWay;
  private int stuck;

  RepairSlots(PartFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Requests the part, and says whether there is a slot for another. */
  boolean request(Part part) {
    fetcher.repair(part);
    if (fetcher.isStuck(part)) {
      stuck++;
    } else {
      underWay++;
    }
    return underWay < MAX_UNDER_WAY && stuck < MAX_STUCK;
  }
}
