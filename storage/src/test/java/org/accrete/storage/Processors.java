package org.accrete.storage;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.ToDoubleFunction;
import org.accrete.core.env.NodeId;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageMessage;

/**
 * Makes frames cost time at both of their ends. Each link keeps its order, and a node serves its
 * links in turns. A chunk stands for 256 KiB, of which a node sends and receives 73 MB a second.
 */
final class Processors {
  static final long CHUNK_NANOS = 1_800_000;
  private static final long MESSAGE_NANOS = 100_000;

  /** As a fraction of a healthy node's. */
  ToDoubleFunction<NodeId> speed = _ -> 1;

  long chunks;
  final Map<NodeId, Long> chunksFrom = new HashMap<>();

  private record Task(long nanos, Runnable next) {}

  private final StorageCluster cluster;
  private final Map<NodeId, SequencedMap<String, Queue<Task>>> queues = new HashMap<>();

  Processors(StorageCluster cluster) {
    this.cluster = cluster;
  }

  void carry(NodeId from, NodeId to, byte[] frame, Runnable arrival) {
    boolean isChunk = StorageFrame.decode(frame).message() instanceof StorageMessage.Chunk;
    if (isChunk) {
      chunks++;
      chunksFrom.merge(from, 1L, Long::sum);
    }
    long nanos = isChunk ? CHUNK_NANOS : MESSAGE_NANOS;
    spend(from, "to " + to, nanos, () -> spend(to, "from " + from, nanos, arrival));
  }

  void spend(NodeId node, String purpose, long nanos, Runnable next) {
    SequencedMap<String, Queue<Task>> own =
        queues.computeIfAbsent(node, _ -> new LinkedHashMap<>());
    boolean wasIdle = own.isEmpty();
    own.computeIfAbsent(purpose, _ -> new ArrayDeque<>()).add(new Task(nanos, next));
    if (wasIdle) {
      serve(node, own);
    }
  }

  private void serve(NodeId node, SequencedMap<String, Queue<Task>> own) {
    double now = speed.applyAsDouble(node);
    if (now == 0) {
      cluster.after(10 * CHUNK_NANOS, () -> serve(node, own));
      return;
    }
    Map.Entry<String, Queue<Task>> turn = own.firstEntry();
    Task task = turn.getValue().element();
    cluster.after(
        (long) (task.nanos() / now),
        () -> {
          task.next().run();
          own.remove(turn.getKey());
          turn.getValue().remove();
          if (!turn.getValue().isEmpty()) {
            own.put(turn.getKey(), turn.getValue());
          }
          if (!own.isEmpty()) {
            serve(node, own);
          }
        });
  }
}
