package org.accrete.control.port;

import org.accrete.base.routing.Routing;
import org.accrete.engine.port.Sizing;
import org.accrete.language.planner.Thresholds;
import org.accrete.storage.message.Chunking;

/** Sizes and times that only a simulator, with its tiny inputs, has reason to change. */
public record Tuning(
    Timings timings, Thresholds planner, Chunking storage, Routing routing, Sizing sizing) {
  public static final Tuning DEFAULT =
      new Tuning(
          Timings.DEFAULT,
          Thresholds.DEFAULT,
          Chunking.DEFAULT,
          Routing.DEFAULT,
          Sizing.standard());

  /** The same, but bearing silence for {@code slack} times as long. */
  public Tuning withSlack(int slack) {
    Timings slower =
        new Timings(timings.heartbeatNanos(), timings.silenceNanos() * slack, timings.fanOut());
    return new Tuning(slower, planner, storage, routing, sizing);
  }
}
