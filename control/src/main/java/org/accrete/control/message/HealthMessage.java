package org.accrete.control.message;

import java.util.Map;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.core.env.NodeId;

/** What nodes tell each other to find the sick ones. Any of these may be lost. */
public sealed interface HealthMessage {
  /**
   * To the leader: the sender keeps waiting for something. Repeated while that lasts.
   *
   * @param slowdowns how many times slower than a healthy one its processors or its disk seem
   * @param slowLinks the same for its links, by the peer that they lead to
   */
  record Strain(Map<Resource, Double> slowdowns, Map<NodeId, Double> slowLinks)
      implements HealthMessage {}

  /**
   * From the leader, who repeats it until the node sends a {@link TestResult}.
   *
   * @param partner the other end, if a link is to be tested
   */
  record TestRequest(long test, Resource resource, NodeId partner) implements HealthMessage {}

  /**
   * How fast the resource is.
   *
   * @param rate in bytes a second, or for processors as a fraction of their full speed
   * @param stalledNanos for how long it has done next to nothing; usually 0
   */
  record TestResult(long test, double rate, long stalledNanos) implements HealthMessage {}
}
