package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;

/**
 * This node as a source of one pass: it answers makers from the inputs on its disk. An input is
 * surveyed when it is first asked for. Safe for any thread.
 */
final class RangeSource {
  /** A file that this node should have is not here. */
  private static final class Absent extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Absent() {
      super(null, null, false, false);
    }
  }

  private record Asker(NodeId node, PassTask task, int firstInput, int position) {}

  private final PassContext context;
  private final Chores chores;
  private final PassOrder pass;
  private final Map<Integer, CompletableFuture<List<Ranges>>> surveys = new HashMap<>();
  private final Set<Part> absent = new LinkedHashSet<>();

  /** A request that is repeated while the first still waits here is answered once. */
  private final Set<Asker> unanswered = new LinkedHashSet<>();

  /** Surveys may sort, so only as many run at once as there are threads. */
  private final Queue<Runnable> waitingSurveys = new ArrayDeque<>();

  private int runningSurveys;
  private volatile boolean ended;

  RangeSource(PassContext context, Chores chores, PassOrder pass) {
    this.context = context;
    this.chores = chores;
    this.pass = pass;
  }

  void end() {
    ended = true;
  }

  /** The inputs that have been found missing since the last call. */
  synchronized List<Part> takeAbsent() {
    List<Part> taken = List.copyOf(absent);
    absent.clear();
    return taken;
  }

  synchronized void wanted(NodeId from, RangeMessage.Want want) {
    Asker asker = new Asker(from, want.task(), want.inputs()[0], want.positions()[0]);
    if (unanswered.add(asker)) {
      chores.serve(() -> openAndAnswer(asker, want));
    }
  }

  private int openAndAnswer(Asker asker, RangeMessage.Want want) {
    List<CompletableFuture<List<RangeReply.Stretch>>> opened = new ArrayList<>();
    for (int input : want.inputs()) {
      opened.add(survey(input).thenCompose(files -> open(files, asker.task())));
    }
    CompletableFuture<?> all = FutureLists.allOf(opened);
    if (all.isDone()) {
      return answer(asker, want, opened);
    }
    var _ = all.whenComplete((_, _) -> chores.serve(() -> answer(asker, want, opened)));
    return 0;
  }

  private CompletableFuture<List<RangeReply.Stretch>> open(List<Ranges> files, PassTask task) {
    List<CompletableFuture<RangeReply.Stretch>> stretches = new ArrayList<>();
    for (Ranges ranges : files) {
      long length = ranges.length(task.partition());
      int from = (int) (length * task.slice() / pass.slices());
      int rows = (int) (length * (task.slice() + 1) / pass.slices()) - from;
      if (rows > 0) {
        int start = ranges.start(task.partition()) + from;
        stretches.add(
            bytesOf(ranges.file)
                .thenApply(bytes -> new RangeReply.Stretch(ranges.file, bytes, start, rows)));
      }
    }
    return FutureLists.allOf(stretches);
  }

  private CompletableFuture<MemorySegment> bytesOf(Part file) {
    return context.storage().openLocal(file).thenApply(bytes -> bytes.orElseThrow(Absent::new));
  }

  private int answer(
      Asker asker,
      RangeMessage.Want want,
      List<CompletableFuture<List<RangeReply.Stretch>>> opened) {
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
        CompletableFuture<List<RangeReply.Stretch>> stretches = opened.get(at);
        if (stretches.isCompletedExceptionally()) {
          failed(input, causeOf(stretches), reply);
        } else {
          context.attempt(
              pass,
              () -> reply.add(input, position, stretches.resultNow()),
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

  /** The input is surveyed afresh when it is next asked for, since it may have been made again. */
  private synchronized void failed(int input, Throwable failure, RangeReply reply) {
    CompletableFuture<List<Ranges>> survey = surveys.get(input);
    if (survey != null && survey.isDone()) {
      surveys.remove(input);
    }
    if (failure instanceof Absent
        || failure instanceof CorruptBlock
        || failure instanceof CorruptSpill) {
      reply.lacks(input);
      // Perhaps only the file of its strays has gone, which the next survey makes again.
      if (survey != null && survey.isCompletedExceptionally()) {
        absent.add(pass.inputs().get(input).part());
      }
    } else {
      reply.refuse(context.describe(failure));
    }
  }

  private synchronized CompletableFuture<List<Ranges>> survey(int input) {
    CompletableFuture<List<Ranges>> known = surveys.get(input);
    if (known != null) {
      return known;
    }
    CompletableFuture<List<Ranges>> outcome = new CompletableFuture<>();
    surveys.put(input, outcome);
    waitingSurveys.add(() -> chores.serve(() -> begin(input, outcome)));
    startSurveys(0);
    return outcome;
  }

  private synchronized void startSurveys(int endedSurveys) {
    runningSurveys -= endedSurveys;
    while (runningSurveys <= context.workers() && !waitingSurveys.isEmpty()) {
      runningSurveys++;
      waitingSurveys.remove().run();
    }
  }

  private int begin(int input, CompletableFuture<List<Ranges>> outcome) {
    var _ =
        bytesOf(pass.inputs().get(input).part())
            .thenCompose(bytes -> {
              InputSurvey survey = new InputSurvey(context, pass, input, bytes);
              chores.serve(() -> advance(survey));
              return survey.outcome;
            })
            .whenComplete((ranges, failure) -> {
              startSurveys(1);
              if (failure == null) {
                outcome.complete(ranges);
              } else {
                outcome.completeExceptionally(failure);
              }
            });
    return 0;
  }

  private int advance(InputSurvey survey) {
    if (ended) {
      survey.fail(new CancellationException());
      return 0;
    }
    int rows = context.attempt(pass, survey::step, survey::fail);
    if (!survey.hasEnded()) {
      chores.serve(() -> advance(survey));
    }
    return rows;
  }
}
