package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;

/** This node as a source of one pass: it answers makers from its disk. Safe for any thread. */
final class RangeSource {
  /** Finds the ranges in this node's inputs of the pass. Safe for any thread. */
  interface Inputs {
    CompletableFuture<RangeReply.Range> open(int input, PassTask task);

    /** The input could not be served. It {@code isLost} if its file is missing or damaged. */
    void failed(int input, boolean isLost);

    /** The inputs that have been found missing since the last call. */
    default List<Part> takeAbsent() {
      return List.of();
    }

    default void end() {}
  }

  private record Asker(NodeId node, PassTask task, int firstInput, int position) {}

  private final PassContext context;
  private final Chores chores;
  private final PassOrder pass;
  private final Inputs inputs;

  /** A request that is repeated while the first still waits here is answered once. */
  private final Set<Asker> unanswered = new LinkedHashSet<>();

  private volatile boolean ended;

  RangeSource(PassContext context, Chores chores, PassOrder pass, Inputs inputs) {
    this.context = context;
    this.chores = chores;
    this.pass = pass;
    this.inputs = inputs;
  }

  void end() {
    ended = true;
    inputs.end();
  }

  List<Part> takeAbsent() {
    return inputs.takeAbsent();
  }

  synchronized void wanted(NodeId from, RangeMessage.Want want) {
    Asker asker = new Asker(from, want.task(), want.inputs()[0], want.positions()[0]);
    if (unanswered.add(asker)) {
      chores.serve(() -> openAndAnswer(asker, want));
    }
  }

  private int openAndAnswer(Asker asker, RangeMessage.Want want) {
    List<CompletableFuture<RangeReply.Range>> opened = new ArrayList<>();
    for (int input : want.inputs()) {
      opened.add(inputs.open(input, asker.task()));
    }
    CompletableFuture<?> all = FutureLists.allOf(opened);
    if (all.isDone()) {
      return answer(asker, want, opened);
    }
    var _ = all.whenComplete((_, _) -> chores.serve(() -> answer(asker, want, opened)));
    return 0;
  }

  private int answer(
      Asker asker, RangeMessage.Want want, List<CompletableFuture<RangeReply.Range>> opened) {
    synchronized (this) {
      unanswered.remove(asker);
    }
    if (ended) {
      return 0;
    }
    try (RangeReply reply = new RangeReply(context, pass, want)) {
      for (int at = 0; at < opened.size() && !reply.isFull(); at++) {
        int input = want.inputs()[at];
        int position = want.positions()[at];
        CompletableFuture<RangeReply.Range> range = opened.get(at);
        if (range.isCompletedExceptionally()) {
          failed(input, causeOf(range), reply);
        } else {
          context.attempt(
              pass,
              () -> reply.add(input, position, range.resultNow()),
              failure -> failed(input, failure, reply));
        }
      }
      context.send(asker.node(), reply.message());
      return reply.readRows();
    }
  }

  private static Throwable causeOf(CompletableFuture<?> failed) {
    Throwable failure = failed.handle((_, thrown) -> thrown).join();
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private void failed(int input, Throwable failure, RangeReply reply) {
    boolean isLost =
        failure instanceof PassContext.Absent
            || failure instanceof CorruptBlock
            || failure instanceof CorruptSpill;
    inputs.failed(input, isLost);
    if (isLost) {
      reply.lacks(input);
    } else {
      reply.refuse(context.describe(failure));
    }
  }
}
