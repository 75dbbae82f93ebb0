package org.accrete.engine.worker;

import java.util.Arrays;
import java.util.List;
import org.accrete.engine.wave.Report;
import org.accrete.language.plan.Hub;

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

  long work() {
    return Arrays.stream(joinedByPipeline).sum() + merged;
  }

  Report.Usage usage(long pending, List<Hub> hubs) {
    return new Report.Usage(
        Arrays.stream(joinedByPipeline).boxed().toList(),
        merged,
        work(),
        busyNanos,
        bytesSent,
        pending,
        hubs);
  }
}
