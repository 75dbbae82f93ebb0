package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in checkpoints and rewinds. */
final class RecoveryFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "SURVIVORS_DO_NOT_FIRE_AGAIN",
              drill("SECOND_CRASH"),
              edit(
                  "Partition",
                  "earliestMissedRewind(rewinds); int earlier",
                  "restored ? earliestMissedRewind(rewinds) : Generation.EVERYTHING; restored ="
                      + " false; int earlier"),
              edit(
                  "Partition",
                  "public void restore(CheckpointMetadata metadata) {",
                  "boolean restored; public void restore(CheckpointMetadata metadata) { restored ="
                      + " true;")),
          new Flaw(
              "MISSED_REWINDS_FORGOTTEN",
              drill("SECOND_CRASH"),
              edit("Partition", "Math.min(covers, earliestMissedRewind(rewinds))", "covers"),
              edit(
                  "Partition",
                  "earliestMissedRewind(rewinds); int earlier",
                  "rewinds.getLast().point(); covers = Math.min(covers, point); int earlier")),
          // This one was made: it takes the fixpoint that links have reached to be the only one.
          new Flaw(
              "LINKS_STOP_AT_THE_SEAL",
              drill("LINKS_SEAL"),
              edit("Partition", "AT_FIXPOINT && uniqueFixpoint", "AT_FIXPOINT")),
          new Flaw(
              "NOTHING_IS_CHECKPOINTED",
              drill("ONE_CRASH"),
              edit("CheckpointSender", "return partition.covers() > saved &&", "return false &&")),
          new Flaw(
              "MISSING_RUNS_ARE_IGNORED",
              drill("RUNS_MISSING_FROM_A_CHECKPOINT"),
              edit("CheckpointRestorer", "files.stream().anyMatch(Optional::isEmpty)", "false")),
          new Flaw(
              "BUFFERED_ROWS_ARE_NOT_SAVED",
              drill("FAULT_WHILE_RUNS_ARE_WRITTEN"),
              edit("Arrangement", "if (overflowed) { flush(); }", "")),
          new Flaw(
              "A_NEW_STREAM_LACKS_THE_BUFFER",
              test("ArrangementTest", "aRestoredArrangementHoldsEveryCheckpointedRowAndNoOther"),
              edit("Arrangement", "overflowed = buffer != null;", "")),
          new Flaw(
              "A_SEALED_PART_REPLACES_LATER_RUNS",
              test("ArrangementTest", "aMergedRunTakesThePlaceOfItsRunsAndOfNoLaterOne"),
              edit(
                  "Arrangement",
                  "runs.subList(0, replacement.replacedRuns()).clear();",
                  "runs.clear();")),
          new Flaw(
              "RUNS_ARE_NOT_COPIED",
              drill("BLACKOUT_WHILE_RUNS_ARE_WRITTEN"),
              edit(
                  "CheckpointSender",
                  "List.copyOf(window.backups()), copier",
                  "List.of(), copier")),
          new Flaw(
              "MARKS_OUTLIVE_A_REWIND",
              drill("RESUMED_FIRINGS"),
              edit("Partition", "firingMarks.rewind(point)", "0")),
          new Flaw(
              "A_NEW_EPOCH_FORGETS_THE_REPLAY",
              drill("EPOCH_WHILE_REDOING"),
              edit(
                  "ReplayProgress",
                  "facts.queue(afterEpoch, pendingAgain);",
                  "finish(); nanos.debts.clear(); facts.queue(afterEpoch, pendingAgain);")),
          new Flaw(
              "CHUNKS_ARE_REPEATED_BLINDLY",
              drill("SLOW_BACKUP"),
              edit(
                  "ChunkWindow",
                  "requestStatus(unconfirmed.getLast().stream(), nowNanos);",
                  "storedByBackup.keySet().forEach(to -> unconfirmed.forEach(each -> send(to,"
                      + " each)));")),
          new Flaw(
              "A_FURTHER_BACKUP_RESTARTS_THE_STREAM",
              test("CheckpointSenderTest", "aFurtherBackupWaitsUntilTheMainOneHasItsCheckpoint"),
              edit(
                  "CheckpointSender",
                  "!window.backups().contains(backups.getFirst())",
                  "!window.backups().containsAll(backups)")),
          new Flaw(
              "MARKS_ARE_NOT_CHECKPOINTED",
              drill("LONG_RANGE"),
              edit("Partition", "firingMarks.restore(metadata.firingMarks());", "")),
          new Flaw(
              "MISSING_CHUNKS_ARE_NOT_SENT_AGAIN",
              transcript("checkpoint-lost-on-the-way"),
              edit("ChunkWindow", "resend(from, missing.request(), nowNanos);", "")),
          new Flaw(
              "WORK_GOES_ON_UNSAVED",
              transcript("checkpoints-refused-for-long"),
              edit("CheckpointSender", "keepsBeingRefused(refusedNanos, MAX_LAG_NANOS)", "false")),
          new Flaw(
              "A_REFUSED_STREAM_IS_NOT_REPLACED",
              transcript("checkpoint-refused"),
              edit("CheckpointSender", "postpone(nowNanos, RETRY_NANOS);", "disable();")));

  private RecoveryFlaws() {}
}
