package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.seeds;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;
import org.accrete.verification.simulator.RandomScenario;

/** Flaws in workers and their scheduling. */
final class WorkerFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "COVERS_BEFORE_DRAINING",
              drill("RACING_WAVES"),
              edit(
                  "WaveHandler",
                  "partition.drained(wave.drained())",
                  "partition.drained(wave.generation() - 1)")),
          new Flaw(
              "DRAINS_WHILE_A_SENDER_BUFFERS",
              seeds(n -> RandomScenario.withFaults(4 * n)),
              edit(
                  "EpochEvaluation",
                  "outbox.rowsSinceFlush(), nowNanos)) { outbox.flush(); }",
                  "outbox.rowsSinceFlush(), nowNanos)) {}"),
              edit(
                  "EpochEvaluation",
                  "outbox.pack(); updateReplayProgress();",
                  "updateReplayProgress();"),
              edit(
                  "EpochEvaluation",
                  "new WorkerActivity(pending() == 0,",
                  "new WorkerActivity(pending() == 0 && outbox.rowsSinceFlush() == 0,")),
          new Flaw(
              "A_WAVE_OVERLOOKS_HELD_ROWS",
              transcript("generation-with-a-row-held-back"),
              edit(
                  "EpochEvaluation",
                  "outbox.pack(); updateReplayProgress();",
                  "updateReplayProgress();")),
          new Flaw(
              "OLD_EPOCHS_MESSAGES_COUNTED",
              drill("LATE_BATCHES"),
              edit(
                  "Engine",
                  "deliver(header.stage(), header.epoch(),",
                  "deliver(header.stage(), Math.max(epoch, header.epoch()),")),
          // After a rewind all cover the same, although some have yet to be sent what they lost.
          new Flaw(
              "BEHIND_ONLY_WHILE_COVERING_LESS",
              test("RewindTest", "aRestoredPartitionStaysBehindThroughLaterRewinds"),
              edit(
                  "Rewind",
                  "List.copyOf(everRestored)",
                  "everRestored.stream().filter(each -> covers.get(each) <"
                      + " leastOfOthers).toList()")),
          new Flaw(
              "A_WORKER_WITH_A_BACKLOG_IS_IDLE",
              seeds(n -> RandomScenario.withFaults(28 * n + 24)),
              edit(
                  "EpochEvaluation",
                  "new WorkerActivity(pending() == 0,",
                  "new WorkerActivity(deltaScheduler.pending() == 0,")),
          new Flaw(
              "SUSPENDED_STAGE_FIRES",
              transcript("suspended-through-a-crash"),
              edit("StageTask", " && !assignment.order.suspended()", "")),
          new Flaw(
              "LONG_FIRINGS_ARE_NOT_SAVED",
              drill("LONG_FIRING"),
              edit("DeltaScheduler", "&& isOverdue(current)", "&& false")),
          new Flaw(
              "VECTORS_ARE_NOT_GIVEN_UP",
              drill("CRASH_IN_A_VECTOR_OF_SLOW_FACTS"),
              edit(
                  "DeltaScheduler",
                  "&& isOverdue(current)",
                  "&& current.facts == 1 && isOverdue(current)")),
          new Flaw(
              "A_WORKER_OVERLOOKS_AN_EVICTION",
              drill("BRIEF_EVICTION"),
              edit("StageAssignment", "&& next.symbols == symbols", "")),
          new Flaw(
              "FLUSHES_AS_IF_NODES_WERE_FEW",
              drill("MANY_LINKS"),
              edit("FlushPolicy", "? members / 2 : 1", "? 1 : 1")),
          new Flaw(
              "OVERDUE_ROWS_KEEP_THEIR_GENERATION",
              transcript("generation-overdue"),
              edit("EpochEvaluation", "overdue && !partition.isFinished()", "false")),
          new Flaw(
              "EARLY_FRAMES_ARE_DROPPED",
              transcript("epoch-keeps-early-frames"),
              edit("Engine", "earlyFrames.add(frame);", "")),
          // This one was made.
          new Flaw(
              "SEALED_LINKS_GET_NO_NEW_BACKUP",
              transcript("seal-crash-and-then-checkpoints"),
              edit("OwnedPartition", "isOnePass() || !partition.isFinished()", "isOnePass()")),
          new Flaw(
              "FAILED_PARTS_ARE_NOT_WRITTEN_AGAIN",
              transcript("seal-on-a-full-disk"),
              edit("OwnedPartition", "sealer.job().ifPresent(SealJob::markUnconfirmed);", "")),
          // This one was made.
          new Flaw(
              "A_FAILED_SNAPSHOT_LEAVES_THE_LAST_ONE",
              transcript("snapshot-refused-in-a-lost-wave"),
              edit("OwnedPartition", "snapshot = null; snapshotTable =", "snapshotTable =")),
          new Flaw(
              "A_SHORTAGE_IS_NEVER_FORGOTTEN",
              transcript("memory-full-in-an-earlier-epoch"),
              edit("FailureDiagnoser", "kind = StageFailure.Kind.MEMORY_FULL;", "")));

  private WorkerFlaws() {}
}
