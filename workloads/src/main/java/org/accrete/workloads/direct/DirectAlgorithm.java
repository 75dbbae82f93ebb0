package org.accrete.workloads.direct;

import java.util.Map;

/** An algorithm whose input has been prepared. */
interface DirectAlgorithm {
  /** Computes the whole answer from scratch, and returns how many input rows it looked at. */
  long run();

  /** Sums up the last run's answer, in the input's own ids. */
  Map<String, OutputDigest> outputs();
}
