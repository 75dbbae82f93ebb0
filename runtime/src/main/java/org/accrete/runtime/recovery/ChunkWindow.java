package org.accrete.runtime.recovery;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.runtime.recovery.CheckpointMessage.StatusRequest;

/**
 * The sliding window in which one stream's chunks go to a partition's backups. A chunk stays in it
 * until every backup has confirmed it.
 *
 * <p>A chunk is sent again only when its backup says that it is missing. Silence more often means a
 * slow link or disk, which more copies would choke.
 */
final class ChunkWindow {
  private static final int MOST_CHUNKS = 4;
  private static final long STATUS_REQUEST_NANOS = 1_000_000_000L;

  private final BiConsumer<NodeId, CheckpointMessage> post;
  private final Map<NodeId, Integer> storedByBackup = new LinkedHashMap<>();
  private final Map<NodeId, Long> resentNanos = new HashMap<>();
  private final Deque<Chunk> unconfirmed = new ArrayDeque<>();
  private int chunksSent;
  private long statusDueNanos;

  ChunkWindow(BiConsumer<NodeId, CheckpointMessage> post) {
    this.post = post;
  }

  Set<NodeId> backups() {
    return storedByBackup.keySet();
  }

  void retainBackups(List<NodeId> backups) {
    storedByBackup.keySet().retainAll(backups);
    resentNanos.keySet().retainAll(backups);
    forgetConfirmed();
  }

  /** Gives up the chunks that are in it, and numbers the next ones from 0. */
  void reset(Collection<NodeId> backups) {
    List.copyOf(backups).forEach(backup -> storedByBackup.put(backup, 0));
    unconfirmed.clear();
    chunksSent = 0;
  }

  /** The backups that have yet to confirm some chunk. */
  List<NodeId> awaited() {
    return storedByBackup.entrySet().stream()
        .filter(each -> each.getValue() < chunksSent)
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasBegun() {
    return chunksSent > 0;
  }

  boolean isEmpty() {
    return unconfirmed.isEmpty();
  }

  boolean isFull() {
    return unconfirmed.size() == MOST_CHUNKS;
  }

  void add(Stream stream, Chunk.Effect effect, byte[] bytes, long nowNanos) {
    statusDueNanos = nowNanos + STATUS_REQUEST_NANOS;
    unconfirmed.add(new Chunk(stream, chunksSent++, 0, effect, bytes));
    storedByBackup.keySet().forEach(backup -> send(backup, unconfirmed.getLast()));
  }

  /** Says false if the backup refuses the stream. */
  boolean receive(NodeId from, CheckpointMessage reply, long nowNanos) {
    if (reply instanceof CheckpointMessage.Stored stored) {
      confirm(from, stored.chunks());
      statusDueNanos = nowNanos + STATUS_REQUEST_NANOS;
    } else if (reply instanceof CheckpointMessage.Missing missing) {
      confirm(from, missing.stored());
      resend(from, missing.request(), nowNanos);
    }
    return !(reply instanceof CheckpointMessage.Refused);
  }

  /** Asks the backups what they have, if they have been silent for a while. */
  void checkSilence(long nowNanos) {
    if (!unconfirmed.isEmpty() && nowNanos - statusDueNanos > 0) {
      statusDueNanos = nowNanos + STATUS_REQUEST_NANOS;
      requestStatus(unconfirmed.getLast().stream(), nowNanos);
    }
  }

  private void requestStatus(Stream stream, long nowNanos) {
    storedByBackup.forEach((backup, stored) -> {
      if (stored < chunksSent) {
        post.accept(backup, new StatusRequest(stream, chunksSent, nowNanos));
      }
    });
  }

  /** The answer to a request from before the last resend says nothing about that resend. */
  private void resend(NodeId backup, StatusRequest request, long nowNanos) {
    Long last = resentNanos.get(backup);
    if (last == null || request.atNanos() - last > 0) {
      resentNanos.put(backup, nowNanos);
      unconfirmed.stream()
          .filter(chunk -> chunk.number() < request.sent())
          .forEach(chunk -> send(backup, chunk));
    }
  }

  private void send(NodeId backup, Chunk chunk) {
    int stored = storedByBackup.getOrDefault(backup, 0);
    if (chunk.number() >= stored) {
      post.accept(
          backup, new Chunk(chunk.stream(), chunk.number(), stored, chunk.effect(), chunk.bytes()));
    }
  }

  private void confirm(NodeId backup, int chunks) {
    storedByBackup.merge(backup, chunks, Math::max);
    forgetConfirmed();
  }

  private void forgetConfirmed() {
    int confirmed = storedByBackup.values().stream().min(Integer::compare).orElse(chunksSent);
    unconfirmed.removeIf(chunk -> chunk.number() < confirmed);
  }
}
