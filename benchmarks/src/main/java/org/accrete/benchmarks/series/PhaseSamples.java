package org.accrete.benchmarks.series;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** What the machines that lived through a phase did in it. */
final class PhaseSamples {
  /** A machine has finished once it has done this share of its computing. */
  private static final double FINISHED = 0.97;

  private static final int BUSIEST = 5;
  private static final int NAMED = 3;

  private final List<MachineSamples> machines;
  private final long fromMillis;
  private final long toMillis;
  private final long[] finishedMillis;

  PhaseSamples(List<MachineSamples> all, long fromMillis, long toMillis) {
    this.fromMillis = fromMillis;
    this.toMillis = toMillis;
    machines = all.stream().filter(each -> each.covers(fromMillis, toMillis)).toList();
    finishedMillis =
        machines.stream()
            .mapToLong(each -> each.reached(Counter.COMPUTING, FINISHED, fromMillis, toMillis))
            .sorted()
            .toArray();
  }

  int machines() {
    return machines.size();
  }

  /** The seconds until half of the machines had finished, until 90% had, and until the end. */
  String finishes() {
    return String.format(
        Locale.ROOT,
        "%.0f, %.0f, %.0f",
        (finishedBy(0.5) - fromMillis) / 1e3,
        (finishedBy(0.9) - fromMillis) / 1e3,
        (toMillis - fromMillis) / 1e3);
  }

  /** Of all processors, until 90% of the machines had finished. */
  double percent(Counter share) {
    return percent(share, machines, finishedBy(0.9));
  }

  double meanGrowth(Counter counter) {
    return sum(counter, machines, toMillis) / machines.size();
  }

  /** The least idle machines: how idle, how robbed, their work beside the mean, and some names. */
  String busiest() {
    List<MachineSamples> busiest =
        machines.stream()
            .sorted(
                Comparator.comparingDouble(
                    each -> percent(Counter.WAITING, List.of(each), toMillis)))
            .limit(BUSIEST)
            .toList();
    return String.format(
        Locale.ROOT,
        "%.0f, %.0f, %.1fx (%s)",
        percent(Counter.WAITING, busiest, toMillis),
        percent(Counter.STOLEN, busiest, toMillis),
        sum(Counter.COMPUTING, busiest, toMillis)
            / busiest.size()
            / Math.max(1, meanGrowth(Counter.COMPUTING)),
        busiest.stream().limit(NAMED).map(MachineSamples::machine).collect(joining(", ")));
  }

  private long finishedBy(double share) {
    return finishedMillis[(int) Math.ceil(share * finishedMillis.length) - 1];
  }

  private double percent(Counter share, List<MachineSamples> group, long untilMillis) {
    double all = Counter.SHARES.stream().mapToDouble(each -> sum(each, group, untilMillis)).sum();
    return 100 * sum(share, group, untilMillis) / Math.max(1, all);
  }

  private double sum(Counter counter, List<MachineSamples> group, long untilMillis) {
    return group.stream().mapToDouble(each -> each.growth(counter, fromMillis, untilMillis)).sum();
  }
}
