package org.accrete.runtime.harness;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.core.time.ProcessorUse;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.usage.UsageMeter;
import org.accrete.runtime.Engine;
import org.accrete.runtime.output.SealQueue;
import org.accrete.runtime.port.RuntimeLimits;

/** One life of one node: a real {@link Engine}, and its seams. */
final class FakeNode implements Scheduler, Network, PartStorage {
  /** So small that a few rows fill vectors, steps, credit windows and checkpoint chunks. */
  static final RuntimeLimits LIMITS =
      new RuntimeLimits(4, 32, 4096, 4, 1024, 2048, 100_000_000, 20_000_000, 1L << 30);

  final NodeId id;
  final Engine engine;
  final TimeMeter time;
  final FakeMemory memory = new FakeMemory();
  final FakeCheckpointStorage disk;

  /** Whether seals that are to begin from now on never get a thread. */
  boolean holdsSeals;

  private final EngineCluster cluster;
  private final List<Agent> agents = new ArrayList<>();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Map<Part, MemorySegment> openParts = new HashMap<>();
  private boolean isInTask;

  FakeNode(NodeId id, int workers, FakeCheckpointStorage disk, EngineCluster cluster) {
    this.id = id;
    this.disk = disk;
    this.cluster = cluster;
    time =
        new TimeMeter(
            workers, this::nanos, () -> ProcessorUse.ofComputing(0, 0), () -> ResourceUsage.NONE);
    engine =
        new Engine(
            id,
            workers,
            cluster.limits,
            new HeapBudget(cluster.heapBytes, cluster.limits.heapBytes() / 8),
            this,
            this,
            memory,
            this,
            disk,
            cluster.coordinators,
            new UsageMeter(() -> ResourceUsage.NONE),
            time);
  }

  /** The label of all that is lost if the node crashes. */
  static String label(NodeId node) {
    return "node " + node;
  }

  /** Steps the agents that carry waves, and says whether any had work. */
  boolean stepUrgent() {
    return agents.stream().filter(Agent::isUrgent).mapToInt(Agent::step).sum() > 0;
  }

  /** Steps each other agent once, and runs one background task. */
  void stepOthers() {
    agents.stream().filter(agent -> !agent.isUrgent()).forEach(Agent::step);
    isInTask = true;
    Optional.ofNullable(tasks.poll()).ifPresent(Runnable::run);
    isInTask = false;
  }

  /** As the watchdog would. */
  void tellAgentsTheyAreStuck() {
    agents.forEach(Agent::onStuck);
  }

  /** Flips bits all over this node's copy of the part, as a failing disk might. */
  void damage(Part part) {
    MemorySegment file = open(part).orElseThrow();
    for (long at = 0; at < file.byteSize(); at += Long.BYTES) {
      file.set(ValueLayout.JAVA_BYTE, at, (byte) (file.get(ValueLayout.JAVA_BYTE, at) ^ 1));
    }
  }

  @Override
  public Runnable start(String name, Agent agent) {
    agents.add(agent);
    return () -> {};
  }

  @Override
  public void compute(Runnable task) {
    if (!holdsSeals || task.getClass().getNestHost() != SealQueue.class) {
      tasks.add(task);
    }
  }

  @Override
  public void blocking(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nanos() {
    cluster.delay(isInTask ? cluster.nanosPerLookInATask : 0);
    return cluster.nanos();
  }

  @Override
  public void send(NodeId to, Traffic traffic, byte[] frame) {
    cluster.send(id, to, traffic, frame);
  }

  @Override
  public Optional<MemorySegment> open(Part part) {
    return Optional.of(openParts.computeIfAbsent(part, cluster.tables::read));
  }

  @Override
  public void suspect(Part part) {
    openParts.remove(part);
  }

  @Override
  public CompletableFuture<DurablePart> publish(Part part, MemorySegment bytes) {
    CompletableFuture<DurablePart> written = new CompletableFuture<>();
    cluster.inTransit.add(
        List.of(label(id), "parts", "parts " + Names.partition(part.partition())),
        () -> {
          if (disk.isFull) {
            written.completeExceptionally(new IOException("no space left"));
          } else if (Checksums.of(bytes) != part.checksum()) {
            written.completeExceptionally(new IOException("it was damaged in a spill"));
          } else {
            cluster.tables.write(part, bytes);
            written.complete(new DurablePart(part, List.of(id)));
          }
        });
    return written;
  }

  @Override
  public PartDraft newDraft() {
    ByteSink contents = new ByteSink();
    return new PartDraft() {
      @Override
      public void append(MemorySegment bytes) {
        contents.put(bytes.toArray(ValueLayout.JAVA_BYTE));
      }

      @Override
      public CompletableFuture<DurablePart> publish(Part part, List<Part> mergedFrom) {
        MemorySegment bytes = whole(part);
        disk.runs.put(part, bytes);
        cluster.tables.partsOfferedAsRuns += mergedFrom.isEmpty() ? 0 : 1;
        return FakeNode.this.publish(part, bytes);
      }

      @Override
      public CompletableFuture<DurablePart> keepLocally(Part part) {
        disk.runs.put(part, whole(part));
        return CompletableFuture.completedFuture(new DurablePart(part, List.of(id)));
      }

      private MemorySegment whole(Part part) {
        cluster.tables.noteBuilt(part);
        return Arena.ofAuto()
            .allocate(contents.size(), Long.BYTES)
            .copyFrom(MemorySegment.ofArray(contents.take()));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public CompletableFuture<DurablePart> copyTo(List<NodeId> nodes, Part part, MemorySegment bytes) {
    CompletableFuture<DurablePart> copied = new CompletableFuture<>();
    cluster.inTransit.add(
        List.of(label(id), "runs"),
        () -> {
          nodes.forEach(node -> cluster.disk(node).ifPresent(other -> other.runs.put(part, bytes)));
          copied.complete(new DurablePart(part, nodes));
        });
    return copied;
  }

  @Override
  public CompletableFuture<Optional<MemorySegment>> openLocal(Part part) {
    return CompletableFuture.completedFuture(Optional.ofNullable(disk.runs.get(part)));
  }

  @Override
  public void discard(Part run) {
    disk.runs.remove(run);
  }

  @Override
  public void diskRefused(String reason) {}
}
