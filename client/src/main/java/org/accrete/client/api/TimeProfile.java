package org.accrete.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the machines' time went in a query or a load.
 *
 * @param all the phases together
 * @param unrecorded the nodes that did not answer, or no longer have a record of that time
 * @param shared the fraction of the time in which other stages or loads ran too, and are included
 */
public record TimeProfile(
    List<PhaseTime> phases,
    PhaseTime all,
    List<MachineTime> machines,
    List<String> unrecorded,
    double shared) {
  /**
   * One phase.
   *
   * @param slices into how many equal slices each machine's record of it is cut
   * @param finished since the phase began
   * @param shares of all machines, until 90% had finished
   * @param traffic of the mean machine
   * @param stragglers the worst first
   */
  public record PhaseTime(
      String title,
      double atSeconds,
      double seconds,
      int slices,
      Finished finished,
      Fractions shares,
      Traffic traffic,
      List<HeldUp> stragglers) {}

  /** When half of the machines, 90% of them and the last one had finished. */
  public record Finished(double halfSeconds, double mostSeconds, double lastSeconds) {}

  /**
   * Fractions of the processors' time. The first six add up to 1.
   *
   * @param waitingFor the parts of {@code waiting}, by cause
   */
  public record Fractions(
      double computing,
      double sending,
      double disk,
      double upkeep,
      double stolen,
      double waiting,
      Map<String, Double> waitingFor) {
    public List<Double> inOrder() {
      return List.of(computing, sending, disk, upkeep, stolen, waiting);
    }
  }

  /** What one machine moved. */
  public record Traffic(
      long frames,
      long sentBytes,
      long relayedBytes,
      long checkpointBytes,
      long writtenBytes,
      long rowsPerVector) {}

  /**
   * A machine that held the others up.
   *
   * @param why the reason in words, with its figures
   */
  public record HeldUp(String node, String reason, String why) {}

  /**
   * One machine, over all phases.
   *
   * @param finishedSeconds for each phase, since that began
   * @param slices if they were asked for: for each slice of each phase, the six shares in percent
   */
  public record MachineTime(
      String node,
      List<Double> finishedSeconds,
      Fractions shares,
      Traffic traffic,
      @Nullable List<int[]> slices) {}
}
