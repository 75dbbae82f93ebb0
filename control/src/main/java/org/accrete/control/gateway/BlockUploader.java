package org.accrete.control.gateway;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.WrittenBlock;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.LostDecisions;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.WrittenRun;
import org.accrete.core.usage.UsageMeter;
import org.accrete.runtime.pass.RowGrouping;

/**
 * Turns a client's block into a part of a load, with its rows grouped by partition. The rows never
 * pass through the leader. Its answer for one staged block also places this node's later ones,
 * until it says otherwise, and it hears of blocks in batches. Safe for any thread.
 */
public final class BlockUploader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** More blocks than this in memory at once are refused as unavailable. */
  private static final int MOST_BLOCKS = 256;

  /** What the leader checks of a block, apart from its number. */
  private record Stream(Caller caller, long load, String relation, List<Type> types) {}

  /** The leader's leave to place a stream's blocks in this node's partitions, in turn. */
  private record Leave(LeaderReply.BlockPlacement placement, AtomicInteger blocks) {}

  private final LeaderClient leaderClient;
  private final Scheduler scheduler;
  private final Memory memory;
  private final PartStorage parts;
  private final UsageMeter meter;
  private final BlockRecorder recorder;
  private final AtomicInteger blocks = new AtomicInteger();
  private final Map<Stream, Leave> leaves = new ConcurrentHashMap<>();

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
    recorder = new BlockRecorder(leaderClient);
  }

  /** Only an open load's blocks are placed here. */
  public void follow(Catalogue state) {
    if (!leaves.isEmpty()) {
      Set<Long> open =
          state.all(LoadEntry.class).stream()
              .filter(load -> load.phase() == LoadEntry.Phase.OPEN)
              .map(LoadEntry::id)
              .collect(Collectors.toSet());
      leaves.keySet().removeIf(stream -> !open.contains(stream.load()));
    }
  }

  CompletableFuture<WrittenBlock> put(LeaderRequest.PlaceBlock request, RowBlock rows) {
    Stream stream =
        new Stream(request.caller(), request.load(), request.relation(), request.types());
    return place(stream, request)
        .thenCompose(reply ->
            reply instanceof LeaderReply.BlockPlacement placement
                ? store(request, placement, rows)
                    .whenComplete((block, _) ->
                        leaves.compute(stream, (_, leave) -> block == null ? null : leave))
                    .thenApply(block -> written(stream, block))
                : CompletableFuture.completedFuture(WrittenBlock.known()));
  }

  private CompletableFuture<LeaderReply> place(Stream stream, LeaderRequest.PlaceBlock request) {
    Leave leave = leaves.get(stream);
    if (leave != null && request.block() >= 0 && !LostDecisions.reserves(request.block())) {
      return CompletableFuture.completedFuture(
          leave.placement.further(leave.blocks.incrementAndGet()));
    }
    return leaderClient
        .ask(request)
        .whenComplete((reply, _) -> {
          if (reply instanceof LeaderReply.BlockPlacement placement
              && !placement.furtherPartitions().isEmpty()) {
            leaves.putIfAbsent(stream, new Leave(placement, new AtomicInteger()));
          }
        });
  }

  private WrittenBlock written(Stream stream, StoredBlock block) {
    CompletableFuture<Void> recorded = record(stream, block);
    return new WrittenBlock(() -> {
      if (!recorded.isDone()) {
        recorder.flush(stream.caller(), stream.load());
      }
      return recorded;
    });
  }

  private CompletableFuture<Void> record(Stream stream, StoredBlock block) {
    return recorder
        .add(stream.caller(), stream.load(), block)
        .whenComplete((verdict, _) ->
            leaves.computeIfPresent(
                stream,
                (_, leave) ->
                    verdict != null && verdict.mayGoOn()
                        ? new Leave(leave.placement.upTo(verdict.highestTicket()), leave.blocks)
                        : null))
        .thenAccept(verdict -> {
          if (verdict.surplus()) {
            parts.discard(block.block().part());
          }
          Optional<LeaderReply.Refused> refused = verdict.refusal();
          if (refused.isPresent()) {
            throw new Refusal(refused.get().kind(), refused.get().message());
          }
        });
  }

  private CompletableFuture<StoredBlock> store(
      LeaderRequest.PlaceBlock request, LeaderReply.BlockPlacement placement, RowBlock rows) {
    if (blocks.incrementAndGet() > MOST_BLOCKS) {
      blocks.decrementAndGet();
      throw Refusal.unavailable("this node is storing too many blocks; send fewer at a time");
    }
    long startNanos = scheduler.nanos();
    CompletableFuture<StoredBlock> stored =
        CompletableFuture.completedFuture(rows)
            .thenComposeAsync(block -> publish(request, placement, block), scheduler::compute)
            .whenComplete((_, _) -> {
              blocks.decrementAndGet();
              meter.worked(request.load(), scheduler.nanos() - startNanos);
            });
    return leaderClient.within(
        TIMEOUT, "a block could not be written to two hosts in time", stored.copy());
  }

  private CompletableFuture<StoredBlock> publish(
      LeaderRequest.PlaceBlock request, LeaderReply.BlockPlacement placement, RowBlock rows) {
    try (PartDraft draft = parts.newDraft();
        RunWriter writer =
            RunWriter.unordered(
                rows.types(), new RunContext(memory, rows.symbols()), draft::append)) {
      LoadEntry.Grouping grouping = placement.grouping();
      RowGrouping.write(rows, grouping.key(), grouping.partitions(), writer);
      WrittenRun run = writer.finish();
      Part part = run.part(placement.table(), placement.partition(), request.block());
      return (placement.isRemake()
              ? draft.keepLocally(part).exceptionally(BlockUploader::tryElsewhere)
              : draft.publish(part, List.of()))
          .thenApply(durable ->
              new StoredBlock(
                  new LoadedBlock(
                      part, run.statistics().upTo(placement.highestTicket()), durable.holders()),
                  placement.holdersVersion()));
    }
  }

  private static DurablePart tryElsewhere(Throwable failure) {
    throw Refusal.unavailable(Refusal.of(failure).getMessage());
  }
}
