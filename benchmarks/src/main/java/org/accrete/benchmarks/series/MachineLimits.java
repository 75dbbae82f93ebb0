package org.accrete.benchmarks.series;

import java.util.Map;

/** What {@link LimitsCommand} measured on one machine. */
record MachineLimits(String machine, Map<Measure, Double> figures) {
  /** One trial's result. */
  enum Measure {
    CORES("processors, less what was stolen while all were busy", true),
    FRESH_BYTE("a byte of memory that was never touched, ns of one thread", false),
    WRITTEN_BYTE("a byte written in order, ns of one thread", false),
    RANDOM_UPDATE("an update at a random address, ns of one thread", false),
    RATE_OF_ONE_THREAD("all to all on one thread, MB/s sent", true),
    RATE_OF_TWO_THREADS("all to all on two threads, MB/s sent", true),
    BULK_BYTE("a byte in bulk, processor ns at both ends", false),
    SMALL_PACKET("a small packet, processor ms at both ends", false),
    EMPTY_ROUND("a round through the grid with no data, ms", false),
    FULL_ROUND("a round through the grid with 400 KB a machine, ms", false);

    final String title;
    final boolean moreIsBetter;

    Measure(String title, boolean moreIsBetter) {
      this.title = title;
      this.moreIsBetter = moreIsBetter;
    }
  }
}
