package org.accrete.verification.simulator.promises;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.accrete.verification.programs.Example;

/** Something that must hold in every simulation. */
public interface Promise {
  /** Is shown everything that clients see, in order. */
  void check(Observation observation);

  /** What would have broken this promise so far, had some fault not explained it. */
  default Collection<String> excuses() {
    return List.of();
  }

  /** Fresh checkers for one simulation. */
  static List<Promise> all(
      LongSupplier clock, Function<Example, FaultFreeRun> twin, Supplier<List<byte[]>> log) {
    return List.of(
        new MatchesFixpoint(),
        new FailsOnlyWithCause(clock),
        new AcknowledgedLoadsSurvive(),
        new CrashesCostUnderAMinute(clock, example -> twin.apply(example).nanos()),
        new QueriesNeverRestart(clock, twin, log),
        new SnapshotsNeverRegress(),
        new SnapshotsStayReadable(),
        new EndingsAreFinal(),
        new RequestsTakeEffectOnce(),
        new FinishesOnceFaultsStop(),
        new RedundancyReturns(),
        new EveryCopyExists(),
        new DeadPartsStayDead(log),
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
