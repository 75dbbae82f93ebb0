package org.accrete.runtime.pass;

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
import org.accrete.core.env.FutureLists;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;

/** The inputs of a load's pass on this node. Each is surveyed when it is first asked for. */
final class SurveyedInputs implements RangeSource.Inputs<RangeReply.Range> {
  private final PassContext context;
  private final Chores chores;
  private final PassOrder pass;
  private final Map<Integer, CompletableFuture<List<Ranges>>> surveys = new HashMap<>();
  private final Set<Part> absent = new LinkedHashSet<>();

  /** Surveys may sort, so only as many run at once as there are threads. */
  private final Queue<Runnable> waitingSurveys = new ArrayDeque<>();

  private int runningSurveys;
  private volatile boolean ended;

  SurveyedInputs(PassContext context, Chores chores, PassOrder pass) {
    this.context = context;
    this.chores = chores;
    this.pass = pass;
  }

  @Override
  public void end() {
    ended = true;
  }

  @Override
  public synchronized List<Part> takeAbsent() {
    List<Part> taken = List.copyOf(absent);
    absent.clear();
    return taken;
  }

  @Override
  public CompletableFuture<RangeReply.Range> open(int input, PassTask task) {
    return survey(input).thenCompose(files -> open(files, task)).thenApply(RangeReply.Range::new);
  }

  @Override
  public RangeReply reply(RangeMessage.Want want) {
    return new RangeReply(context, pass, want);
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
            context
                .bytesOf(ranges.file)
                .thenApply(bytes -> new RangeReply.Stretch(ranges.file, bytes, start, rows)));
      }
    }
    return FutureLists.allOf(stretches);
  }

  /** The input is surveyed afresh when it is next asked for, since it may have been made again. */
  @Override
  public synchronized void failed(int input, boolean isLost) {
    CompletableFuture<List<Ranges>> survey = surveys.get(input);
    if (survey != null && survey.isDone()) {
      surveys.remove(input);
    }
    // Perhaps only the file of its strays has gone, which the next survey makes again.
    if (isLost && survey != null && survey.isCompletedExceptionally()) {
      absent.add(pass.inputs().get(input).part());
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
        context
            .bytesOf(pass.inputs().get(input).part())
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
