package org.accrete.verification.simulator.promises;

import java.util.List;

/** Whatever way queries ended, their memory is given back, and once dropped their files too. */
final class NothingLeaks implements Promise {
  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.Emptied(long memoryBytes, List<String> strayFiles)) {
      require(memoryBytes == 0, () -> "idle nodes hold " + memoryBytes + " bytes of memory");
      require(strayFiles.isEmpty(), () -> "idle nodes keep " + strayFiles);
    }
  }
}
