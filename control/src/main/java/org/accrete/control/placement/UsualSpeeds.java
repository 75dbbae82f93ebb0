package org.accrete.control.placement;

import java.util.HashMap;
import java.util.Map;
import org.accrete.core.env.NodeId;

/**
 * How slow each node has been over the last minutes of backlogs, however long ago those were. A
 * rented machine with busy neighbours is slow again and again. It may have recovered since, so this
 * should only choose among placements that would be equally good on equal machines.
 */
public final class UsualSpeeds {
  private static final int FEWEST_LOOKS = 10;
  private static final int REMEMBERED_LOOKS = 120;

  private record Mean(int looks, double log) {}

  private final Map<NodeId, Mean> means = new HashMap<>();

  void add(NodeId node, double slowness) {
    Mean last = means.getOrDefault(node, new Mean(0, 0));
    int looks = Math.min(last.looks() + 1, REMEMBERED_LOOKS);
    means.put(node, new Mean(looks, last.log() + (StrictMath.log(slowness) - last.log()) / looks));
  }

  /** How many times as long as the typical node this one has taken; 1 if that is not known. */
  double slowness(NodeId node) {
    Mean mean = means.get(node);
    return mean == null || mean.looks() < FEWEST_LOOKS ? 1 : StrictMath.exp(mean.log());
  }
}
