package org.accrete.storage.download;

import org.accrete.core.table.Part;

/** Bounds the downloads that one pass over a list of missing parts keeps going. */
final class RepairSlots {
  /** So six large parts are under way at once, and enough small ones to fill repair's window. */
  private static final int MOST_CHUNKS_COUNTED = 4;

  private final PartFetcher fetcher;
  private int chunksUnderWay;
  private int stuck;

  RepairSlots(PartFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Requests the part, and says whether there is a slot for another. */
  boolean request(Part part) {
    if (fetcher.wasJustDenied(part) || fetcher.isExcused(part)) {
      return true;
    }
    fetcher.repair(part);
    if (fetcher.isStuck(part)) {
      stuck++;
    } else {
      chunksUnderWay += Math.clamp(fetcher.chunksOf(part), 1, MOST_CHUNKS_COUNTED);
    }
    return chunksUnderWay < DownloadScheduler.REPAIR_WINDOW_CHUNKS
        && stuck < fetcher.mostSearches();
  }
}
