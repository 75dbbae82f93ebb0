package org.accrete.control.gateway;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Rewrite;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.output.RunPublisher;
import org.accrete.runtime.output.SpillableSymbols;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of compaction: for each {@link Rewrite} that is a merge, it merges the runs of the
 * partitions that it owns, one at a time. A replica that has the same runs makes its copy by
 * itself. For the control agent's thread.
 */
public final class Compactor {

  /** One partition of the table that a merge writes. */
  private record Job(long table, int partition, List<Part> runs) {}

  /** What merging needs of the node. */
  public record Resources(
      Scheduler scheduler, Memory memory, HeapBudget heap, RunLimits limits, PartStorage storage) {}

  private final NodeId self;
  private final LeaderClient leaderClient;
  private final Executor agent;
  private final Resources resources;
  private final Set<Job> done = new HashSet<>();
  private List<Job> wanted = List.of();
  private volatile List<Rewrite> merges = List.of();
  private @Nullable ClusterView view;
  private boolean busy;

  public Compactor(NodeId self, LeaderClient leaderClient, Executor agent, Resources resources) {
    this.self = self;
    this.leaderClient = leaderClient;
    this.agent = agent;
    this.resources = resources;
  }

  public void follow(Catalogue state) {
    List<Rewrite> now =
        state.all(Rewrite.class).stream()
            .filter(each -> each.isMerge() && !state.hasTable(each.id()))
            .toList();
    if (!now.equals(merges) || state.view() != view) {
      merges = now;
      view = state.view();
      wanted = now.stream().flatMap(merge -> jobsOf(merge, state).stream()).toList();
      done.retainAll(Set.copyOf(wanted));
    }
  }

  private List<Job> jobsOf(Rewrite merge, Catalogue state) {
    List<Job> jobs = new ArrayList<>();
    merge
        .runsByPartition(state)
        .forEach((partition, runs) -> {
          if (state.view().placement().get(partition).owner().equals(self)) {
            jobs.add(new Job(merge.id(), partition, runs));
          }
        });
    return jobs;
  }

  /**
   * The newest merge goes first. It is the smallest, and appends would pile up behind a large one.
   */
  public void step() {
    for (Job job : busy ? List.<Job>of() : wanted.reversed()) {
      if (!done.contains(job) && tryStart(job)) {
        return;
      }
    }
  }

  private boolean tryStart(Job job) {
    List<MemorySegment> files =
        job.runs.stream().flatMap(run -> resources.storage.open(run).stream()).toList();
    busy = files.size() == job.runs.size();
    if (busy) {
      // On a thread for disks, since the few that compute must stay free to seal small queries.
      var _ =
          CompletableFuture.completedFuture(files)
              .thenComposeAsync(opened -> merge(job, opened), resources.scheduler::blocking)
              .exceptionally(failure -> failed(job, failure))
              .thenCompose(leaderClient::ask)
              .whenCompleteAsync(
                  (_, unheard) -> {
                    busy = false;
                    if (unheard == null) {
                      done.add(job);
                    }
                  },
                  agent);
    }
    return busy;
  }

  private LeaderRequest failed(Job job, Throwable failure) {
    if (failure.getCause() instanceof CorruptBlock corrupt) {
      resources.storage.suspect(corrupt.part());
    }
    return new LeaderRequest.FailMerge(
        job.table, "on node " + self + ", " + Refusal.of(failure).getMessage());
  }

  private CompletableFuture<LeaderRequest> merge(Job job, List<MemorySegment> files) {
    try (SpillableSymbols symbols = new SpillableSymbols(resources.memory, resources.heap, 1)) {
      RunContext context = new RunContext(resources.memory, symbols.dictionary(), resources.limits);
      List<TableFile> runs = new ArrayList<>();
      files.forEach(file ->
          runs.add(
              TableFile.open(
                  job.runs.get(runs.size()), file, context.symbols(), resources.memory.pager())));
      RowCursor rows = RunMerger.merge(runs, RowMerge.SET, context);
      try (RunPublisher out =
          new RunPublisher(
              resources.storage,
              runs.getFirst().schema(),
              context,
              job.table,
              job.partition,
              0,
              job.runs)) {
        while (out.write(rows, resources.limits.batchRows()) > 0) {
          if (merges.stream().noneMatch(each -> each.id() == job.table)) {
            throw new CancellationException();
          }
        }
        CompletableFuture<?> stored = out.finish();
        LeaderRequest merged =
            new LeaderRequest.RecordMerge(job.table, job.partition, out.parts(), out.statistics());
        return stored.thenApply(_ -> merged);
      }
    }
  }
}
