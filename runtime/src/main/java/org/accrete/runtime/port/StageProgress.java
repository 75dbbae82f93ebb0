package org.accrete.runtime.port;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Hub;
import org.accrete.core.usage.ResourceUsage;

/**
 * A stage as the last wave saw it. Counts include work that was done twice, and work of nodes that
 * have since been lost, as far as this leader heard of it.
 *
 * @param redoneEpoch nothing that was lost up to this epoch is still to be fired again
 * @param unsealed the partitions whose tables are not yet durable
 * @param effort rows that passed through any step, joined or not, as the workers budget them
 * @param pipelines in the order of the plan
 * @param rowsByStore facts that each store holds
 * @param hubs the keys with most work that are not sliced, the heaviest first
 * @param copyingPercent the most time that a busy worker is losing to checkpoints for new backups
 * @param generationNanos how long a generation takes at present, or 0 unless it is running
 */
public record StageProgress(
    long epoch,
    Phase phase,
    long redoneEpoch,
    long pending,
    int unsealed,
    long effort,
    long bytesSent,
    long memoryBytes,
    List<PipelineStats> pipelines,
    List<Long> rowsByStore,
    List<NodeLoad> nodes,
    StageUsage usage,
    List<Hub> hubs,
    int copyingPercent,
    long generationNanos) {

  /** Where the stage is in this epoch. */
  public enum Phase {
    /** Restoring partitions, or waiting for their input or their owners. */
    RECOVERING,
    RUNNING,
    SEALING
  }

  /** What one node has done for the stage so far. */
  public record NodeLoad(NodeId node, long joined, long merged, long busyNanos, long pending) {}

  /** Whether facts that a rewind made pending are still to be fired again. */
  public boolean redoing() {
    return redoneEpoch < epoch;
  }

  /** With a cost that no wave has seen. */
  public StageProgress plus(ResourceUsage more) {
    StageUsage sum =
        new StageUsage(
            usage.work(),
            usage.busiestWork(),
            usage.peakBytes(),
            usage.hops(),
            usage.resources().plus(more));
    return new StageProgress(
        epoch,
        phase,
        redoneEpoch,
        pending,
        unsealed,
        effort,
        bytesSent,
        memoryBytes,
        pipelines,
        rowsByStore,
        nodes,
        sum,
        hubs,
        copyingPercent,
        generationNanos);
  }

  public long joined() {
    return pipelines.stream().mapToLong(PipelineStats::joined).sum();
  }
}
