package org.accrete.benchmarks.series;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.accrete.benchmarks.series.MachineLimits.Measure;

/** The least time that the measured machines could need for a step of the main job. */
final class HardwareLimits {
  /**
   * What no engine could avoid, for each row of the input.
   *
   * @param nanosBeside processor time that can pass while the bytes are sent
   * @param nanosBefore processor time that must pass first
   * @param rounds hops through the grid that must follow each other, for the whole input
   */
  private record LeastWork(double bytes, double nanosBeside, double nanosBefore, int rounds) {}

  /**
   * The counts of journal/runs/where-the-time-goes-at-4719ff91.md, divided by its rows, and for the
   * realistic graph those of journal/decisions/scouts.md.
   */
  private static final Map<String, LeastWork> LEAST_WORK =
      Map.of(
          "load-deep-forest", new LeastWork(44, 700, 0, 0),
          "load-realistic-universe", new LeastWork(21, 0, 0, 0),
          "deep-paths", new LeastWork(3.6, 0, 207, 0),
          "deep-components", new LeastWork(29, 0, 0, 0),
          "realistic-lineage", new LeastWork(6.8, 0, 38, 100),
          "load-realistic-graph", new LeastWork(39, 700, 0, 0),
          "realistic-paths", new LeastWork(6.0, 0, 325, 0),
          "realistic-components", new LeastWork(11.3, 0, 0, 0));

  private final List<MachineLimits> measured;

  HardwareLimits(List<MachineLimits> measured) {
    this.measured = measured;
  }

  int machines() {
    return measured.size();
  }

  /** Empty if no machine was measured, or the step's work has not been counted. */
  OptionalDouble leastSeconds(StepRecord step) {
    LeastWork work = LEAST_WORK.get(SeriesStep.named(step.step()).job());
    if (work == null || measured.isEmpty()) {
      return OptionalDouble.empty();
    }
    double rows = (double) step.rows() / step.machines();
    double bytesPerSecond =
        1e6 * Math.max(median(Measure.RATE_OF_ONE_THREAD), median(Measure.RATE_OF_TWO_THREADS));
    double nanosPerSecond = 1e9 * sorted(Measure.CORES).mapToDouble(x -> x).sum() / machines();
    return OptionalDouble.of(
        rows * Math.max(work.bytes() / bytesPerSecond, work.nanosBeside() / nanosPerSecond)
            + rows * work.nanosBefore() / nanosPerSecond
            + work.rounds() * median(Measure.EMPTY_ROUND) / 1e3);
  }

  /** Each measure's title, its median machine and its worst. */
  List<List<String>> rows() {
    return Stream.of(Measure.values())
        .map(measure -> {
          List<Double> all = sorted(measure).toList();
          double worst = measure.moreIsBetter ? all.getFirst() : all.getLast();
          return List.of(measure.title, format(median(measure)), format(worst));
        })
        .toList();
  }

  private double median(Measure measure) {
    return sorted(measure).toList().get(machines() / 2);
  }

  private Stream<Double> sorted(Measure measure) {
    return measured.stream().map(each -> each.figures().getOrDefault(measure, Double.NaN)).sorted();
  }

  private static String format(double figure) {
    return String.format(Locale.ROOT, figure < 100 ? "%.3g" : "%.0f", figure);
  }
}
