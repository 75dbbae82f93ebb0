package org.accrete.runtime.assignment;

import java.util.List;
import java.util.function.LongSupplier;
import org.accrete.core.plan.Hub;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.operator.PipelineCounters;
import org.accrete.runtime.progress.WaveReport;
import org.accrete.runtime.recovery.CopyingShare;

/** What one worker has done for one stage, over all epochs. */
public final class WorkCounters {
  public final PipelineCounters pipelines;
  public final CopyingShare copying = new CopyingShare();
  public long merged;
  public long effort;
  public long busyNanos;
  public long bytesSent;

  /** The longest chain of batches that ends here, counting those that an idle worker waited for. */
  public int hops;

  public WorkCounters(int pipelineCount, LongSupplier clock) {
    pipelines = new PipelineCounters(pipelineCount, clock);
  }

  public long work() {
    return pipelines.joined() + merged;
  }

  public WaveReport.NodeUsage usage(long pending, List<Hub> hubs) {
    return new WaveReport.NodeUsage(
        pipelines.stats(),
        merged,
        work(),
        busyNanos,
        bytesSent,
        pending,
        hops,
        ResourceUsage.NONE,
        hubs);
  }
}
