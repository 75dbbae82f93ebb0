package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.accrete.benchmarks.BenchmarkCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.rows.RowSource;

/** What every scenario needs: a cluster, a size, and somewhere to write. */
public record ScenarioContext(
    BenchmarkCluster testbed, long rows, long seed, int repeats, boolean losing, String cases) {
  /** Whether the command line asks for this case of a scenario. */
  boolean includes(String name) {
    return Pattern.compile(cases).matcher(name).find();
  }

  Client client() {
    return testbed.client();
  }

  static String freshName() {
    return "scenario-" + UUID.randomUUID().toString().substring(0, 8);
  }

  /** Returns the new data set's name. */
  String load(RowSource... sources) throws InterruptedException {
    testbed.awaitHealth();
    String dataset = freshName();
    client()
        .load(dataset, false, testbed.terminal().progressListener("Loading"))
        .upload(List.of(sources));
    return dataset;
  }

  Client analyst(int number) throws IOException {
    return connect(client().token("analyst" + number, 1).token());
  }

  Client connect(String token) throws IOException {
    return testbed
        .processes()
        .orElseThrow(() -> CommandFailure.badInput("this scenario needs a cluster on this machine"))
        .folder()
        .connect(token, Client.DEFAULT_TIMEOUT);
  }

  /** Runs the queries in turn, once to build their indexes and then as often as was asked. */
  void compare(Map<String, CheckedQuery> checkedQueries) {
    for (int round = 0; round <= repeats; round++) {
      String sort = round == 0 ? ", first" : ", kept";
      checkedQueries.forEach((name, checkedQuery) -> {
        QueryStatus status = checkedQuery.run(client());
        note(
            name + sort,
            "%.2f s, %,d joined, %s",
            status.seconds(),
            status.tuplesJoined(),
            testbed.describeLoad(status));
      });
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void note(String what, String format, Object... figures) {
    String finding = String.format(Locale.ROOT, format, figures);
    testbed.terminal().result(Map.of(what, finding), "%-44s %s".formatted(what, finding));
  }

  /** Runs the tasks side by side, and fails if any does. */
  static <T> List<T> together(List<Callable<T>> tasks) throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
