package org.accrete.runtime.fused;

import org.accrete.runtime.port.FusedOutcome;

/** Unwinds an attempt that will give no answer. */
@SuppressWarnings("serial")
final class GivenUp extends RuntimeException {
  final FusedOutcome outcome;

  GivenUp(FusedOutcome outcome) {
    super(null, null, false, false);
    this.outcome = outcome;
  }

  static GivenUp because(String reason) {
    return new GivenUp(new FusedOutcome.NotSmall(reason));
  }
}
