package org.accrete.control;

import java.util.List;
import org.accrete.control.port.NodeTuning;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;

/**
 * One node's settings.
 *
 * @param build names the code that it runs
 * @param rack empty if the operator named none
 * @param incarnation drawn at random each time the node starts
 * @param seeds the members through which it first looks for the cluster
 * @param folder the id of its folder; empty if that has none
 * @param partitions how many there are to be; 0 to suit the nodes present at the first table
 * @param copies on how many hosts loaded and saved data is to be
 * @param memoryBytes the bound on the process, from which the usual quota follows
 */
public record ControlSettings(
    NodeId id,
    String build,
    String host,
    String rack,
    int workers,
    long incarnation,
    List<NodeId> seeds,
    long pid,
    String dataDirectory,
    String folder,
    int partitions,
    int copies,
    long memoryBytes,
    NodeTuning tuning) {

  NodeIdentity identity() {
    return new NodeIdentity(
        id, host, workers, memoryBytes, incarnation, pid, dataDirectory, rack, copies, folder);
  }
}
