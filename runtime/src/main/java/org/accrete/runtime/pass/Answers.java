package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.accrete.core.env.NodeId;

/** The answers to requests that came in one frame. They go back in as few as they fit. */
final class Answers {
  private final List<RangeMessage> messages = new ArrayList<>();
  private long bytes;

  private Answers() {}

  /**
   * Has these requests answered in turn, a frame in each chore. Each says how many rows it read.
   */
  static void serve(
      PassContext context, Chores chores, NodeId to, List<ToIntFunction<Answers>> requests) {
    if (requests.isEmpty()) {
      return;
    }
    chores.serve(() -> {
      Answers frame = new Answers();
      int rows = 0;
      int next = 0;
      while (next < requests.size() && frame.bytes < Reply.mostBytes(context.limits())) {
        rows += requests.get(next++).applyAsInt(frame);
      }
      if (!frame.messages.isEmpty()) {
        context.send(to, frame.messages);
      }
      serve(context, chores, to, requests.subList(next, requests.size()));
      return rows;
    });
  }

  void add(Reply<?> reply) {
    bytes += reply.bytes();
    messages.add(reply.message());
  }
}
