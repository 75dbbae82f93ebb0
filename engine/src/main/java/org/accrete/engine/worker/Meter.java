package org.accrete.engine.worker;

import java.util.Arrays;
import org.accrete.engine.wave.Report;

/** What one worker has done for one stage, over all epochs. */
final class Meter {
  final long[] joinedByPipeline;
  long merged;
  long effort;
  long busyNanos;
  long bytesSent;

  Meter(int pipelines) {
    joinedByPipeline = new long[pipelines];
  }

  Report.Usage usage(long pending) {
    return new Report.Usage(
        Arrays.stream(joinedByPipeline).boxed().toList(),
        merged,
        Arrays.stream(joinedByPipeline).sum() + merged,
        busyNanos,
        bytesSent,
        pending);
  }
}
