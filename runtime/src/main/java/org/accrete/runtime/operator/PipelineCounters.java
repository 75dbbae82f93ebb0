package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.accrete.runtime.port.PipelineStats;

/** One worker's running totals for each pipeline of a stage. */
public final class PipelineCounters {
  final long[] joined;
  final long[] derived;
  final long[] nanos;
  final LongSupplier clock;

  public PipelineCounters(int pipelines, LongSupplier clock) {
    joined = new long[pipelines];
    derived = new long[pipelines];
    nanos = new long[pipelines];
    this.clock = clock;
  }

  public long joined() {
    return Arrays.stream(joined).sum();
  }

  public List<PipelineStats> stats() {
    return IntStream.range(0, joined.length)
        .mapToObj(i -> new PipelineStats(joined[i], derived[i], nanos[i]))
        .toList();
  }
}
