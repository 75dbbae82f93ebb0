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

  /** The same, with the timings of {@link Timings#forCluster}. */
  public Tuning forCluster(int nodes, int slack) {
    return new Tuning(timings.forCluster(nodes, slack), planner, storage, routing, sizing);
  }
}
