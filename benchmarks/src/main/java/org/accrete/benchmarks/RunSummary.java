package org.accrete.benchmarks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.accrete.benchmarks.TimedRun.Phase;

/**
 * Accrete's runs of one phase, summarised.
 *
 * @param medians by workload
 * @param geometricMean of the medians
 */
record RunSummary(Phase phase, Map<String, Double> medians, double worst, double geometricMean) {
  /** There must be at least one run of the phase. */
  static RunSummary of(Phase phase, List<TimedRun> all) {
    List<TimedRun> runs =
        all.stream()
            .filter(run -> run.system().equals(TimedRun.ACCRETE) && run.phase() == phase)
            .toList();
    Map<String, Double> medians =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    TimedRun::workload,
                    LinkedHashMap::new,
                    Collectors.collectingAndThen(Collectors.toList(), RunSummary::median)));
    return new RunSummary(
        phase,
        medians,
        runs.stream().mapToDouble(TimedRun::seconds).max().orElseThrow(),
        Math.exp(medians.values().stream().mapToDouble(Math::log).average().orElseThrow()));
  }

  static double median(List<TimedRun> runs) {
    double[] seconds = runs.stream().mapToDouble(TimedRun::seconds).sorted().toArray();
    return (seconds[(seconds.length - 1) / 2] + seconds[seconds.length / 2]) / 2;
  }
}
