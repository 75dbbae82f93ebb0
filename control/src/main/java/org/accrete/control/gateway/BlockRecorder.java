package org.accrete.control.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.Caller;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;

/**
 * Tells the leader of this node's stored blocks, once somebody waits for one, and with one request
 * at a time for each load. The blocks that are stored meanwhile go in the next, so a leader that is
 * behind gets fewer requests. The clients' unanswered requests bound those blocks. Safe for any
 * thread.
 */
final class BlockRecorder {
  private static final long MOST_BATCH_BYTES = 512 << 10;

  private record Sender(Caller caller, long load) {}

  private record Waiting(StoredBlock block, CompletableFuture<LeaderReply.BlockVerdict> verdict) {}

  private final LeaderClient leaderClient;

  private final Map<Sender, Queue<Waiting>> queues = new HashMap<>();

  /** For each sender whose request is on its way, whether another is to follow it. */
  private final Map<Sender, Boolean> sending = new HashMap<>();

  BlockRecorder(LeaderClient leaderClient) {
    this.leaderClient = leaderClient;
  }

  /** The verdict comes only after a {@link #flush}. */
  synchronized CompletableFuture<LeaderReply.BlockVerdict> add(
      Caller caller, long load, StoredBlock block) {
    Waiting waiting = new Waiting(block, new CompletableFuture<>());
    queues.computeIfAbsent(new Sender(caller, load), _ -> new ArrayDeque<>()).add(waiting);
    return waiting.verdict;
  }

  void flush(Caller caller, long load) {
    Sender sender = new Sender(caller, load);
    boolean isFirst;
    synchronized (this) {
      isFirst = !sending.containsKey(sender);
      sending.put(sender, isFirst || queues.containsKey(sender));
    }
    if (isFirst) {
      sendNext(sender);
    }
  }

  private void sendNext(Sender sender) {
    List<Waiting> batch = takeBatch(sender);
    if (batch.isEmpty()) {
      return;
    }
    var _ =
        leaderClient
            .ask(
                new LeaderRequest.RecordBlocks(
                    sender.caller, sender.load, batch.stream().map(Waiting::block).toList()))
            .whenComplete((reply, failure) -> {
              for (int at = 0; at < batch.size(); at++) {
                if (reply instanceof LeaderReply.BlockVerdicts(var verdicts)) {
                  batch.get(at).verdict.complete(verdicts.get(at));
                } else {
                  batch.get(at).verdict.completeExceptionally(failure);
                }
              }
              sendNext(sender);
            });
  }

  private synchronized List<Waiting> takeBatch(Sender sender) {
    Queue<Waiting> queue = queues.get(sender);
    if (queue == null || !sending.getOrDefault(sender, false)) {
      sending.remove(sender);
      return List.of();
    }
    List<Waiting> batch = new ArrayList<>();
    for (long bytes = 0; bytes < MOST_BATCH_BYTES && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      bytes += batch.getLast().block.block().heapBytes();
    }
    sending.put(sender, !queue.isEmpty());
    if (queue.isEmpty()) {
      queues.remove(sender);
    }
    return batch;
  }
}
