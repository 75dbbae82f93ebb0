package org.accrete.benchmarks.series;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.benchmarks.Workload;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.QueryStatus;

/**
 * A load or a query, as in {@code load-deep-forest}, {@code deep-paths} or {@code deep-paths.lost}.
 * What follows the dot only tells repeats apart.
 *
 * @param workload for a load, the first workload that reads its data
 */
public record SeriesStep(String name, Workload workload, boolean isLoad) {
  public static final List<String> MAIN_JOB =
      List.of(
          "load-deep-forest",
          "deep-paths",
          "deep-components",
          "load-realistic-universe",
          "realistic-lineage");

  public static SeriesStep named(String name) {
    String untagged = name.replaceFirst("\\.[a-z0-9]+$", "");
    return find(name, untagged)
        .orElseThrow(() ->
            CommandFailure.badInput(
                "there is no step '%s'. Name a workload, such as deep-paths, or the load of its"
                        .formatted(name)
                    + " data, such as load-deep-forest. Either may end in a tag, such as .lost."));
  }

  private static Optional<SeriesStep> find(String name, String untagged) {
    return Stream.of(Workload.values())
        .filter(each -> untagged.equals(each.toString()) || untagged.equals(loadOf(each)))
        .findFirst()
        .map(each -> new SeriesStep(name, each, untagged.equals(loadOf(each))));
  }

  /** The name of the step that loads this workload's data. */
  public static String loadOf(Workload workload) {
    return "load-" + workload.kind.label();
  }

  /** The name without its tag. */
  String job() {
    return isLoad ? loadOf(workload) : workload.toString();
  }

  /** The program name of the trivial query that the cluster lists while this step runs. */
  String marker() {
    return "step-" + name + ".dl";
  }

  /** That query, if this step is running. */
  Optional<QueryStatus> findMarker(Client client) {
    return client.queries().stream().filter(query -> query.program().equals(marker())).findFirst();
  }
}
