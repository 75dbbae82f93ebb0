package org.accrete.verification.reference;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Table;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.fused.FusedEngine;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * The real engine of small queries, on one node that holds every part and runs on the caller's
 * thread.
 */
final class LoneFusedNode implements Scheduler, PartStorage, AutoCloseable {
  private static final NodeId SELF = new NodeId("node:1");

  private final Memory memory = new NativeMemory();
  private final List<Agent> agents = new ArrayList<>();
  private final Map<Part, TableImage> files = new HashMap<>();
  private final int partitions;
  private final FusedEngine engine;

  LoneFusedNode(int partitions, int vectorRows) {
    this.partitions = partitions;
    RuntimeLimits limits = new RuntimeLimits(vectorRows, 4 * vectorRows, 1, 1, 1, 1, 1, 1, 1 << 30);
    engine =
        new FusedEngine(
            SELF,
            0,
            1 << 20,
            limits,
            new HeapBudget(1 << 30),
            this,
            (_, _, frame) -> deliver(frame),
            memory,
            this);
    engine.update(
        new ClusterOrders(
            1,
            SELF,
            List.of(SELF),
            Collections.nCopies(partitions, new Replicas(SELF, List.of())),
            List.of()));
  }

  FusedOutcome run(
      FusedPlan plan, Map<String, List<RowBlock>> given, Map<Long, InterpretedTable> tables) {
    Map<Long, List<Part>> parts = new HashMap<>();
    plan.tables().forEach(table -> parts.put(table, write(requireNonNull(tables.get(table)))));
    Map<String, List<byte[]>> encoded = new HashMap<>();
    given.forEach(
        (name, blocks) -> encoded.put(name, blocks.stream().map(RowBlock::encode).toList()));
    long id = engine.newId();
    CompletableFuture<FusedOutcome> outcome =
        engine.run(
            SELF,
            new FusedOrder.Plan(id, plan, partitions, parts),
            new FusedOrder(id, encoded, Map.of(), engine.budgetRows()));
    while (!outcome.isDone()) {
      assertTrue(agents.stream().mapToInt(Agent::step).sum() > 0, "the attempt is stuck");
    }
    return outcome.resultNow();
  }

  private List<Part> write(InterpretedTable rows) {
    Table table = rows.table();
    List<Part> parts = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      RowBlock block = RowBlocks.of(table.types(), rows.scan(partition, false));
      TableImage image =
          table.key().isEmpty()
              ? TableImage.unordered(block, memory)
              : TableImage.sorted(
                  RowCursor.of(block),
                  new RunSchema(table.types(), table.key()),
                  RowMerge.SET,
                  new RunContext(memory, block.symbols()));
      parts.add(image.part(table.id(), partition, files.size()));
      files.put(parts.getLast(), image);
    }
    return parts;
  }

  private void deliver(byte[] frame) {
    engine.receive(SELF, frame);
  }

  @Override
  public Runnable start(String name, Agent agent) {
    agents.add(agent);
    return () -> {};
  }

  @Override
  public void compute(Runnable task) {
    task.run();
  }

  @Override
  public void blocking(Runnable task) {
    task.run();
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public Optional<MemorySegment> open(Part part) {
    return Optional.ofNullable(files.get(part)).map(TableImage::bytes);
  }

  @Override
  public CompletableFuture<Optional<MemorySegment>> openLocal(Part part) {
    return CompletableFuture.completedFuture(open(part));
  }

  @Override
  public void suspect(Part part) {
    throw new AssertionError(part + " is suspected");
  }

  @Override
  public CompletableFuture<DurablePart> publish(Part part, MemorySegment bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public PartDraft newDraft() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<DurablePart> copyTo(List<NodeId> nodes, Part part, MemorySegment bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void discard(Part run) {}

  @Override
  public void diskRefused(String reason) {
    throw new AssertionError(reason);
  }

  @Override
  public void close() {
    files.values().forEach(TableImage::close);
  }
}
