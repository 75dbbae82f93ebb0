package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.verification.faults.history.History;

/** Something that Accrete says it will do, and that a record can show it did not. */
public interface Promise {
  /** One sentence for each time it was broken. */
  Stream<String> breaches(History history);

  /** One sentence for each time it would have been broken, had some fault not explained it. */
  default Stream<String> excuses(History history) {
    return Stream.empty();
  }

  default String name() {
    return getClass().getSimpleName();
  }

  static List<Promise> all() {
    return List.of(
        new CompleteMeansExact(),
        new NoAnswerBeforeTheEnd(),
        new AcknowledgedLoadsSurvive(),
        new CrashesCostUnderAMinute(),
        new QueriesNeverRestart(),
        new OnlyLostPartsAreRebuilt(),
        new SnapshotsAreLabelled(),
        new SnapshotsNeverRegress(),
        new SnapshotsAreKept(),
        new LoadsAreAllOrNothing(),
        new ReplacementsAreAtomic(),
        new EndingsAreFinal(),
        new RequestsTakeEffectOnce(),
        new FailsOnlyWithCause(),
        new RefusesOnlyWithCause(),
        new WorkIsItsOwners(),
        new TokensAreRequired(),
        new FinishesOnceFaultsStop(),
        new RedundancyReturns(),
        new MachinesComeAndGo(),
        new MemoryIsBounded(),
        new NodesDieOnlyWhenKilled(),
        new SomethingWasChecked());
  }
}
