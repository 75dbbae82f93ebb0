package org.accrete.verification.faults.history;

import java.util.Map;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/**
 * How a query must end, worked out without the cluster.
 *
 * @param outputs the fixpoint, by relation
 * @param failure if there is no fixpoint, a pattern found in the only reason it may fail for
 */
public record Expectation(Map<String, OutputDigest> outputs, @Nullable String failure) {
  public static Expectation of(Map<String, OutputDigest> outputs) {
    return new Expectation(outputs, null);
  }

  public static Expectation toFail(String reason) {
    return new Expectation(Map.of(), reason);
  }
}
