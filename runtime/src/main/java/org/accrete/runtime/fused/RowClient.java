package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.accrete.core.env.NodeId;

/** Sends the reads of all of one node's small queries, those for one holder in one frame. */
final class RowClient {
  /** A holder that has left a read unanswered is asked last for so long, or until it answers. */
  private static final long AVOID_NANOS = 3_000_000_000L;

  private final FusedContext context;
  private final StoredRowReader reader;
  private final Map<NodeId, List<FusedMessage.Read>> unsent = new LinkedHashMap<>();
  private final Map<Long, Consumer<FusedMessage.Reply>> awaited = new HashMap<>();
  private final Map<NodeId, Long> silentAtNanos = new HashMap<>();

  RowClient(FusedContext context, StoredRowReader reader) {
    this.context = context;
    this.reader = reader;
  }

  /** Empty if storage cannot say at once whether this node has the files. */
  Optional<FusedMessage.Reply> readHere(FusedMessage.Read read) {
    var located = reader.locate(read);
    return located.stream().allMatch(Future::isDone)
        ? Optional.of(reader.answer(read, located))
        : Optional.empty();
  }

  void send(NodeId holder, FusedMessage.Read read, Consumer<FusedMessage.Reply> onReply) {
    awaited.put(read.id(), onReply);
    unsent.computeIfAbsent(holder, _ -> new ArrayList<>()).add(read);
  }

  void forget(long read) {
    awaited.remove(read);
  }

  void receive(NodeId from, FusedMessage.Reply reply) {
    silentAtNanos.remove(from);
    Consumer<FusedMessage.Reply> onReply = awaited.remove(reply.id());
    if (onReply != null) {
      onReply.accept(reply);
    }
  }

  void noteSilence(NodeId holder) {
    silentAtNanos.put(holder, context.scheduler().nanos());
  }

  boolean isSilent(NodeId holder) {
    return silentAtNanos.containsKey(holder);
  }

  /** Whether one more read for the holder would cost no frame. */
  boolean isAboutToAsk(NodeId holder) {
    return unsent.containsKey(holder);
  }

  void flush() {
    unsent.forEach((holder, reads) -> context.send(holder, new FusedMessage.Reads(reads)));
    unsent.clear();
    silentAtNanos.values().removeIf(at -> context.scheduler().nanos() - at > AVOID_NANOS);
  }
}
