package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How one simulation went.
 *
 * @param failure the promise that was broken, or what a node threw
 * @param fingerprint of every frame and its time
 * @param story the cluster, the programs, and what happened when
 * @param tally how often things happened
 */
public record Report(
    Scenario scenario,
    Optional<Throwable> failure,
    long fingerprint,
    List<String> story,
    Map<String, Long> tally) {

  /** Plays the scenario to its end or its first failure, and closes the cluster. */
  static Report of(Scenario scenario, Cluster cluster, Witness witness, Runnable play) {
    Optional<Throwable> failure = Optional.empty();
    try (cluster) {
      play.run();
    } catch (RuntimeException | AssertionError | VirtualMachineError thrown) {
      failure = Optional.of(thrown);
    }
    witness.count("simulated seconds", cluster.timeline.now() / SECOND);
    cluster.tally.forEach(witness::count);
    witness.count("events", cluster.timeline.events());
    return new Report(
        scenario,
        failure,
        cluster.network.fingerprint(),
        cluster.timeline.story(),
        witness.tally());
  }

  /** One line: how to replay a failure, and what it was. */
  public String verdict() {
    return scenario.replayCommand() + "  # " + failure.map(Report::describe).orElse("passed");
  }

  private static String describe(Throwable failure) {
    String what =
        failure instanceof AssertionError
            ? String.valueOf(failure.getMessage())
            : failure + " at " + Arrays.stream(failure.getStackTrace()).limit(1).toList();
    return what.replace('\n', ' ');
  }
}
