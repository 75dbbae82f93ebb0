package org.accrete.server.routes;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.stream.Stream;
import org.accrete.core.time.Activity;
import org.accrete.core.time.Tally;
import org.accrete.core.time.TimeMeter;

/** This node's totals of time and traffic, as Prometheus counters. */
final class TimeMetrics {
  private TimeMetrics() {}

  static Stream<CounterSnapshot> of(TimeMeter.Reading totals) {
    CounterSnapshot.Builder time = named("processor_seconds", "Its processors' time, by activity");
    for (Activity activity : Activity.ALL) {
      Labels labels = Labels.of("activity", TimeResponses.name(activity));
      time.dataPoint(point(totals.nanos(activity) / 1e9, labels));
    }
    return Stream.of(
        time.build(),
        counter(totals, Tally.FRAMES, "Frames of facts, waves, checkpoints and files sent"),
        counter(totals, Tally.SENT_BYTES, "Bytes sent to other nodes"),
        counter(totals, Tally.RELAYED_BYTES, "Bytes sent to a relay, or sent on as one"),
        counter(totals, Tally.CHECKPOINT_BYTES, "Bytes of checkpoints sent"),
        counter(totals, Tally.WRITTEN_BYTES, "Bytes written to disk"),
        counter(totals, Tally.VECTORS, "Vectors in which workers took in rows"),
        counter(totals, Tally.VECTOR_ROWS, "Rows in those vectors"));
  }

  private static CounterSnapshot counter(TimeMeter.Reading totals, Tally tally, String help) {
    return named(TimeResponses.name(tally), help)
        .dataPoint(point((double) totals.count(tally), Labels.EMPTY))
        .build();
  }

  private static CounterSnapshot.Builder named(String name, String help) {
    return CounterSnapshot.builder().name("accrete_node_" + name).help(help);
  }

  private static CounterDataPointSnapshot point(double value, Labels labels) {
    return CounterDataPointSnapshot.builder().value(value).labels(labels).build();
  }
}
