package org.accrete.runtime.fused;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.TableImage;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.FusedQueries;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * One node's part in small queries. The leader orders an attempt of some node, whose {@link
 * FusedRunner} evaluates the whole plan and fetches stored rows from the {@link RowServer}s of
 * their holders. The outcome goes back to the leader, which makes it durable.
 *
 * <p>Nothing here is recovered. An attempt has no effect but its outcome, so after any fault the
 * leader orders another. All methods are safe for any thread.
 */
public final class FusedEngine implements FusedQueries {
  private record Ordered(
      FusedOrder.Plan plan, FusedOrder order, CompletableFuture<FusedOutcome> outcome) {}

  private final int budgetRows;
  private final AtomicLong ids;
  private final FusedContext context;
  private final FusedRunner runner;
  private final RowServer server;
  private final Map<Long, Ordered> ordered = new ConcurrentHashMap<>();
  private volatile Optional<ClusterOrders> orders = Optional.empty();

  /**
   * Starts its agents.
   *
   * @param incarnation a random number of this process, from which its ids count up
   */
  public FusedEngine(
      NodeId self,
      long incarnation,
      int budgetRows,
      RuntimeLimits limits,
      HeapBudget heap,
      Scheduler scheduler,
      Network network,
      Memory memory,
      PartStorage parts) {
    this.budgetRows = budgetRows;
    ids = new AtomicLong(incarnation);
    context =
        new FusedContext(
            self, limits, scheduler, network, memory, heap, parts, this::newId, () -> orders);
    runner = new FusedRunner(context);
    server = new RowServer(context);
  }

  /** Takes the latest orders, for who holds each partition. */
  public void update(ClusterOrders latest) {
    orders = Optional.of(latest);
  }

  @Override
  public int budgetRows() {
    return budgetRows;
  }

  @Override
  public long newId() {
    return ids.incrementAndGet();
  }

  @Override
  public CompletableFuture<FusedOutcome> run(NodeId node, FusedOrder.Plan plan, FusedOrder order) {
    long id = newId();
    CompletableFuture<FusedOutcome> outcome = new CompletableFuture<>();
    ordered.put(id, new Ordered(plan, order, outcome));
    var _ = outcome.whenComplete((_, _) -> ordered.remove(id));
    context.send(node, new FusedMessage.Run(id, order, Optional.empty()));
    return outcome;
  }

  @Override
  public CompletableFuture<DurablePart> publish(
      AnswerFile file, long table, int partition, int ordinal) {
    return store(
        file,
        image -> context.parts().publish(image.part(table, partition, ordinal), image.bytes()));
  }

  @Override
  public CompletableFuture<DurablePart> copyTo(
      NodeId node, AnswerFile file, long table, int partition, int ordinal) {
    return store(
        file,
        image ->
            context
                .parts()
                .copyTo(List.of(node), image.part(table, partition, ordinal), image.bytes()));
  }

  private CompletableFuture<DurablePart> store(
      AnswerFile file, Function<TableImage, CompletableFuture<DurablePart>> upload) {
    return CompletableFuture.supplyAsync(() -> file.write(context.memory()), runner::execute)
        .thenCompose(image -> upload.apply(image).whenComplete((_, _) -> image.close()));
  }

  /** Takes a frame of {@code Traffic.SMALL_QUERIES}. */
  public void receive(NodeId from, byte[] frame) {
    switch (Codec.decode(FusedMessage.class, frame)) {
      case FusedMessage.Run run -> runner.offer(from, run);
      case FusedMessage.Replies replies -> runner.offer(from, replies);
      case FusedMessage.Reads reads -> server.serve(from, reads.reads());
      case FusedMessage.LacksPlan(long id) ->
          Optional.ofNullable(ordered.get(id))
              .ifPresent(each ->
                  context.send(from, new FusedMessage.Run(id, each.order, Optional.of(each.plan))));
      case FusedMessage.Ended(long id, FusedOutcome outcome) ->
          Optional.ofNullable(ordered.get(id)).ifPresent(each -> each.outcome.complete(outcome));
    }
  }
}
