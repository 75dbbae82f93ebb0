package org.accrete.verification.simulator;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.Timeline;

/** What the disks of all the coordinators hold at one moment: their files, and the log. */
public final class CoordinatorDisks {
  private final Map<NodeId, NavigableMap<String, byte[]>> images = new TreeMap<>();
  private final List<byte[]> log;

  private CoordinatorDisks(List<byte[]> log) {
    this.log = log;
  }

  static CoordinatorDisks empty(SimulatedCluster cluster) {
    CoordinatorDisks disks = new CoordinatorDisks(List.of());
    cluster.log.voters().forEach(node -> disks.images.put(node, new TreeMap<>()));
    return disks;
  }

  static CoordinatorDisks copyOf(SimulatedCluster cluster) {
    CoordinatorDisks disks = new CoordinatorDisks(List.copyOf(cluster.log.entries()));
    cluster
        .log
        .voters()
        .forEach(node -> disks.images.put(node, cluster.machine(node).disk.image()));
    return disks;
  }

  /** Restarts the coordinators on these disks, and returns those that they had. */
  CoordinatorDisks swapInto(SimulatedCluster cluster) {
    images.keySet().forEach(node -> cluster.machine(node).stop());
    CoordinatorDisks removed = copyOf(cluster);
    cluster.log.replaceEntries(log);
    images.forEach((node, image) -> {
      cluster.machine(node).disk.restore(image);
      cluster.timeline.after(Timeline.SECOND, cluster.machine(node)::start);
    });
    return removed;
  }
}
