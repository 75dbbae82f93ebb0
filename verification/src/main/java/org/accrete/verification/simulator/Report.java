package org.accrete.verification.simulator;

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
    Setup setup,
    Optional<Throwable> failure,
    long fingerprint,
    List<String> story,
    Map<String, Long> tally) {

  /** One line: how to replay a failure, and what it was. */
  public String verdict() {
    return setup.replayCommand() + "  # " + failure.map(Report::describe).orElse("passed");
  }

  private static String describe(Throwable failure) {
    String what =
        failure instanceof AssertionError
            ? String.valueOf(failure.getMessage())
            : failure + " at " + Arrays.stream(failure.getStackTrace()).limit(1).toList();
    return what.replace('\n', ' ');
  }
}
