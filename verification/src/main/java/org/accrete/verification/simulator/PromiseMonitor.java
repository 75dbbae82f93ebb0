package org.accrete.verification.simulator;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.promises.FaultFreeRun;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.promises.Promise;
import org.accrete.verification.simulator.world.Timeline;

/** Shows observations to the promises, and counts them, to tell whether seeds do anything. */
final class PromiseMonitor {
  private final Timeline timeline;
  private final List<Promise> promises;
  private final Map<String, Long> counters = new TreeMap<>();
  private int openQueries;

  /**
   * {@code twin} runs a query without faults. It is asked only about suspect queries, as is the
   * {@code log}.
   */
  PromiseMonitor(
      Timeline timeline, Function<Example, FaultFreeRun> twin, Supplier<List<byte[]>> log) {
    this.timeline = timeline;
    // A twin always runs the same way, and each of several queries asks for all the others' runs.
    IdentityHashMap<Example, FaultFreeRun> runs = new IdentityHashMap<>();
    promises = Promise.all(timeline::now, example -> runs.computeIfAbsent(example, twin), log);
  }

  /** A broken promise stops the timeline at its next event, so that no future can swallow it. */
  void observe(Observation observation) {
    try {
      promises.forEach(promise -> promise.check(observation));
    } catch (Promise.Broken broken) {
      abort(broken);
    }
  }

  /** Lets a client's work end in a refusal, which the promises judge. */
  CompletableFuture<Void> follow(String request, CompletableFuture<?> work) {
    return work.handle((_, failure) -> {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (cause instanceof Refusal refusal) {
        timeline.log(request + " is refused: " + refusal.getMessage());
        count("refusals", 1);
        observe(new Observation.Refused(request, refusal.getMessage()));
      } else if (cause != null) {
        abort(new AssertionError(request + " threw " + cause, cause));
      }
      return null;
    });
  }

  void beginQuery() {
    count("queries submitted beside another", openQueries++ > 0 ? 1 : 0);
  }

  void endQuery() {
    openQueries--;
  }

  void count(String what, long amount) {
    counters.merge(what, amount, Long::sum);
  }

  /** What would have broken a promise, had some fault not explained it. */
  List<String> excuses() {
    return promises.stream().flatMap(promise -> promise.excuses().stream()).toList();
  }

  Map<String, Long> counters() {
    return counters;
  }

  private void abort(AssertionError error) {
    timeline.after(
        0,
        () -> {
          throw error;
        });
  }
}
