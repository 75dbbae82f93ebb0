package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToIntFunction;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;

/**
 * This node as a source of one pass: it answers makers from its disk. Safe for any thread.
 *
 * @param <R> says where one partition's rows lie in an input
 */
final class RangeSource<R> {
  /** Finds the ranges in this node's inputs of the pass. Safe for any thread. */
  interface Inputs<R> {
    CompletableFuture<R> open(int input, PassTask task);

    Reply<R> reply(RangeMessage.Want want);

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
  private final Inputs<R> inputs;

  /** A request that is repeated while the first still waits here is answered once. */
  private final Set<Asker> unanswered = new LinkedHashSet<>();

  private volatile boolean ended;

  RangeSource(PassContext context, Chores chores, PassOrder pass, Inputs<R> inputs) {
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

  /** The chore that answers the request, unless that has been made before and still waits. */
  synchronized Optional<ToIntFunction<Answers>> wanted(NodeId from, RangeMessage.Want want) {
    Asker asker = new Asker(from, want.task(), want.inputs()[0], want.positions()[0]);
    return unanswered.add(asker)
        ? Optional.of(answers -> openAndAnswer(asker, want, answers))
        : Optional.empty();
  }

  private int openAndAnswer(Asker asker, RangeMessage.Want want, Answers answers) {
    List<CompletableFuture<R>> opened = new ArrayList<>();
    for (int input : want.inputs()) {
      opened.add(inputs.open(input, asker.task()));
    }
    CompletableFuture<?> all = FutureLists.allOf(opened);
    if (all.isDone()) {
      return answer(asker, want, opened, answers);
    }
    ToIntFunction<Answers> later = own -> answer(asker, want, opened, own);
    var _ =
        all.whenComplete((_, _) -> Answers.serve(context, chores, asker.node(), List.of(later)));
    return 0;
  }

  private int answer(
      Asker asker, RangeMessage.Want want, List<CompletableFuture<R>> opened, Answers answers) {
    synchronized (this) {
      unanswered.remove(asker);
    }
    if (ended) {
      return 0;
    }
    try (Reply<R> reply = inputs.reply(want)) {
      for (int at = 0; at < opened.size() && !reply.isFull(); at++) {
        int input = want.inputs()[at];
        int position = want.positions()[at];
        CompletableFuture<R> range = opened.get(at);
        if (range.isCompletedExceptionally()) {
          failed(input, causeOf(range), reply);
        } else {
          context.attempt(
              pass,
              () -> reply.add(input, position, range.resultNow()),
              failure -> failed(input, failure, reply));
        }
      }
      answers.add(reply);
      return reply.readRows();
    }
  }

  private static Throwable causeOf(CompletableFuture<?> failed) {
    Throwable failure = failed.handle((_, thrown) -> thrown).join();
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private void failed(int input, Throwable failure, Reply<R> reply) {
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
