package org.accrete.control.gateway;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.LoadedBlock;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.WrittenRun;
import org.accrete.core.usage.UsageMeter;

/** Turns a client's block into a durable part of a load. The rows never pass through the leader. */
public final class BlockUploader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** More blocks than this in memory at once are refused as unavailable. */
  private static final int MOST_BLOCKS = 256;

  private final LeaderClient leaderClient;
  private final Scheduler scheduler;
  private final Memory memory;
  private final PartStorage parts;
  private final UsageMeter meter;
  private final AtomicInteger blocks = new AtomicInteger();

  public BlockUploader(
      LeaderClient leaderClient,
      Scheduler scheduler,
      Memory memory,
      PartStorage parts,
      UsageMeter meter) {
    this.leaderClient = leaderClient;
    this.scheduler = scheduler;
    this.memory = memory;
    this.parts = parts;
    this.meter = meter;
  }

  CompletableFuture<LeaderReply> put(LeaderRequest.PlaceBlock request, RowBlock rows) {
    return leaderClient
        .ask(request)
        .thenCompose(reply ->
            reply instanceof LeaderReply.BlockPlacement placement
                ? store(request, placement, rows).thenCompose(leaderClient::ask)
                : CompletableFuture.completedFuture(reply));
  }

  private CompletableFuture<LeaderRequest> store(
      LeaderRequest.PlaceBlock request, LeaderReply.BlockPlacement placement, RowBlock rows) {
    if (blocks.incrementAndGet() > MOST_BLOCKS) {
      blocks.decrementAndGet();
      throw Refusal.unavailable("this node is storing too many blocks; send fewer at a time");
    }
    long startNanos = scheduler.nanos();
    CompletableFuture<LeaderRequest> stored =
        CompletableFuture.completedFuture(rows)
            .thenComposeAsync(block -> publish(request, placement, block), scheduler::compute)
            .whenComplete((_, _) -> {
              blocks.decrementAndGet();
              meter.worked(request.load(), scheduler.nanos() - startNanos);
            });
    return leaderClient.within(
        TIMEOUT, "a block could not be written to two hosts in time", stored.copy());
  }

  private CompletableFuture<LeaderRequest> publish(
      LeaderRequest.PlaceBlock request, LeaderReply.BlockPlacement placement, RowBlock rows) {
    try (PartDraft draft = parts.newDraft();
        RunWriter writer =
            RunWriter.unordered(
                rows.types(), new RunContext(memory, rows.symbols()), draft::append)) {
      writer.add(rows.columns(), rows.rows());
      WrittenRun run = writer.finish();
      LoadedBlock block =
          new LoadedBlock(
              run.part(placement.table(), placement.partition(), request.block()),
              run.statistics().upTo(placement.highestTicket()));
      return draft
          .publish(block.part(), List.of())
          .thenApply(durable ->
              new LeaderRequest.RecordBlock(
                  request.load(), block, durable.holders(), placement.holdersVersion()));
    }
  }
}
