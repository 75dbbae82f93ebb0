package org.accrete.verification.simulator.promises;

import java.util.List;
import java.util.function.Supplier;

/** Something that must hold in every simulation. */
public interface Promise {
  /** Is shown everything that clients see, in order. */
  void check(Observation observation);

  /** Fresh checkers for one simulation. */
  static List<Promise> all() {
    return List.of(
        new MatchesFixpoint(),
        new FailsOnlyWithCause(),
        new AcknowledgedLoadsSurvive(),
        new CrashesCostUnderAMinute(),
        new SnapshotsNeverRegress(),
        new SnapshotsStayReadable(),
        new EndingsAreFinal(),
        new RequestsTakeEffectOnce(),
        new FinishesOnceFaultsStop(),
        new RedundancyReturns(),
        new NothingLeaks());
  }

  default void require(boolean holds, Supplier<String> complaint) {
    if (!holds) {
      throw new Broken(getClass().getSimpleName(), complaint.get());
    }
  }

  /** A promise did not hold. */
  final class Broken extends AssertionError {
    private static final long serialVersionUID = 1L;

    private Broken(String promise, String complaint) {
      super(promise + ": " + complaint);
    }
  }
}
