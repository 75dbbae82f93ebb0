package org.accrete.verification.simulator;

import static java.util.stream.Collectors.joining;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.core.env.Network.Traffic;
import org.accrete.verification.simulator.costs.CostedProcess;
import org.accrete.verification.simulator.costs.SharedProcessors;
import org.accrete.verification.simulator.costs.SharedProcessors.Use;

/** Says where the time of a {@link FullSizeRun}'s steps went. */
final class FullSizeMeter {
  static final String HEAD =
      """
      | step | seconds | epochs | evicted | sick | computing, % | sending | on disk | upkeep \
      | stolen | waiting | bytes sent a row | of which link tests |
      | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |\
      """;

  /** {@code percents} are of all processors, and the bytes are for each row at full size. */
  record Step(
      String name,
      double seconds,
      long epochs,
      long evicted,
      long sick,
      Map<Use, Double> percents,
      Map<Traffic, Double> bytes) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "| %s | %.0f | %d | %d | %d | %s | %.0f | %.0f |",
          name,
          seconds,
          epochs,
          evicted,
          sick,
          percents.values().stream().map(each -> "" + Math.round(each)).collect(joining(" | ")),
          bytes.values().stream().mapToDouble(each -> each).sum(),
          bytes.getOrDefault(Traffic.LINK_CHECKS, 0.0));
    }
  }

  private final SimulatedCluster cluster;
  private final long rowsPerNode;
  private final List<SharedProcessors> processors = new ArrayList<>();
  private final List<CostedProcess> processes = new ArrayList<>();
  private final Map<Use, Double> nanosBefore = new EnumMap<>(Use.class);
  private final Map<Traffic, Double> bytesBefore = new EnumMap<>(Traffic.class);
  private long beganAt;
  private long epochBefore;
  private int linesBefore;

  FullSizeMeter(SimulatedCluster cluster, long rowsPerNode) {
    this.cluster = cluster;
    this.rowsPerNode = rowsPerNode;
  }

  void watch(SharedProcessors machine, CostedProcess process) {
    processors.add(machine);
    processes.add(process);
  }

  void begin() {
    beganAt = cluster.timeline.now();
    epochBefore = epoch();
    linesBefore = cluster.timeline.trace().size();
    Stream.of(Use.values()).forEach(use -> nanosBefore.put(use, nanos(use)));
    Stream.of(Traffic.values()).forEach(traffic -> bytesBefore.put(traffic, bytes(traffic)));
  }

  Step end(String name) {
    double passed = (double) (cluster.timeline.now() - beganAt);
    Map<Use, Double> percents = new EnumMap<>(nanosBefore);
    percents.replaceAll(
        (use, before) -> 100 * (nanos(use) - before) / passed / SharedProcessors.CORES);
    Map<Traffic, Double> sent = new EnumMap<>(bytesBefore);
    sent.replaceAll((traffic, before) -> (bytes(traffic) - before) / rowsPerNode);
    return new Step(
        name,
        passed / SECOND,
        epoch() - epochBefore,
        logged("went silent"),
        logged(" is sick"),
        percents,
        sent);
  }

  /** Of the mean machine, as is the next. */
  private double nanos(Use use) {
    return processors.stream().mapToLong(each -> each.nanosOf(use)).average().orElseThrow();
  }

  private double bytes(Traffic traffic) {
    return processes.stream().mapToDouble(each -> each.sentBytes(traffic)).average().orElseThrow();
  }

  private long epoch() {
    return cluster.committedState().view().epoch().number();
  }

  private long logged(String news) {
    return cluster.timeline.trace().stream()
        .skip(linesBefore)
        .filter(line -> line.contains(news))
        .count();
  }
}
