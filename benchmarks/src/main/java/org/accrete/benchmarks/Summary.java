package org.accrete.benchmarks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.accrete.benchmarks.Run.Sort;

/**
 * Accrete's runs of one sort, boiled down.
 *
 * @param medians by workload
 * @param geometricMean of the medians
 */
record Summary(Sort sort, Map<String, Double> medians, double worst, double geometricMean) {
  /** There must be at least one run of the sort. */
  static Summary of(Sort sort, List<Run> all) {
    List<Run> runs =
        all.stream().filter(run -> run.system().equals(Run.ACCRETE) && run.sort() == sort).toList();
    Map<String, Double> medians =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    Run::workload,
                    LinkedHashMap::new,
                    Collectors.collectingAndThen(Collectors.toList(), Summary::median)));
    return new Summary(
        sort,
        medians,
        runs.stream().mapToDouble(Run::seconds).max().orElseThrow(),
        Math.exp(medians.values().stream().mapToDouble(Math::log).average().orElseThrow()));
  }

  static double median(List<Run> runs) {
    double[] seconds = runs.stream().mapToDouble(Run::seconds).sorted().toArray();
    return (seconds[(seconds.length - 1) / 2] + seconds[seconds.length / 2]) / 2;
  }
}
