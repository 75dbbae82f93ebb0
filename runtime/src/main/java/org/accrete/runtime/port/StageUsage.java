package org.accrete.runtime.port;

import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Tag;

/**
 * How hard a stage has pressed on the cluster. Work is in rows, joined or merged.
 *
 * @param busiestWork of the one worker that did most
 * @param peakBytes the most that the stage's stores held at once, on all nodes together
 * @param hops the longest chain of batches between workers in which each receiver was waiting
 */
public record StageUsage(
    @Tag(1) long work,
    @Tag(2) long busiestWork,
    @Tag(3) long peakBytes,
    @Tag(4) int hops,
    @Tag(5) ResourceUsage resources) {
  public static final StageUsage NONE = new StageUsage(0, 0, 0, 0, ResourceUsage.NONE);
}
