package org.accrete.control.gateway;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.memory.Memory;
import org.accrete.base.table.TableImage;
import org.accrete.base.table.TableWriter;
import org.accrete.base.world.Scheduler;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.state.Block;
import org.accrete.engine.port.Parts;

/** Turns a client's block into a durable part of a load. The rows never pass through the leader. */
public final class Uploads {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** More blocks than this in memory at once are refused as unavailable. */
  private static final int MOST_BLOCKS = 256;

  private final Calls calls;
  private final Scheduler scheduler;
  private final Memory memory;
  private final Parts parts;
  private final AtomicInteger blocks = new AtomicInteger();

  public Uploads(Calls calls, Scheduler scheduler, Memory memory, Parts parts) {
    this.calls = calls;
    this.scheduler = scheduler;
    this.memory = memory;
    this.parts = parts;
  }

  CompletableFuture<Reply> put(Request.PlaceBlock request, RowBlock rows) {
    return calls
        .ask(request)
        .thenCompose(reply ->
            reply instanceof Reply.Slot slot
                ? store(request, slot, rows).thenCompose(calls::ask)
                : CompletableFuture.completedFuture(reply));
  }

  private CompletableFuture<Request> store(
      Request.PlaceBlock request, Reply.Slot slot, RowBlock rows) {
    if (blocks.incrementAndGet() > MOST_BLOCKS) {
      blocks.decrementAndGet();
      throw Refusal.unavailable("this node is storing too many blocks; send fewer at a time");
    }
    CompletableFuture<Request> stored =
        CompletableFuture.supplyAsync(() -> TableWriter.segment(rows, memory), scheduler::compute)
            .thenCompose(image -> publish(request, slot, image))
            .whenComplete((_, _) -> blocks.decrementAndGet());
    return calls.within(
        PATIENCE, "a block could not be written to two hosts in time", stored.copy());
  }

  private CompletableFuture<Request> publish(
      Request.PlaceBlock request, Reply.Slot slot, TableImage image) {
    Block block =
        new Block(
            image.part(slot.table(), slot.partition(), request.block()),
            image.statistics().upTo(slot.highestTicket()));
    return parts
        .publish(block.part(), image.bytes())
        .whenComplete((_, _) -> image.close())
        .thenApply(durable ->
            new Request.RecordBlock(request.load(), block, durable.holders(), slot.holdersMark()));
  }
}
