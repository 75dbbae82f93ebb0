package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.seeds;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;
import org.accrete.verification.simulator.WideScenario;

/** Flaws in stores, operators, spills and sealing. */
final class StateFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "PENDING_AGAIN_NOT_CHECKPOINTED",
              test("StoreStateTest", "aRewindReachesTheBackup"),
              edit("FiringQueue", "facts.changed(fact);", "")),
          new Flaw(
              "A_REPLAYED_ROW_COUNTS_DOWN_AGAIN",
              drill("CRASHES_IN_SUMS_ALONG_TREES"),
              edit("CountdownStore", "|| isRepeat(state, columns, i)", "")),
          new Flaw(
              "A_RESUMED_JOIN_READS_NEW_VALUES",
              test("StoreJoinTest", "aResumedJoinGivesTheRestOfItsVectorAsIfNothingHadImproved"),
              edit("StoreJoin", "values[row] = in.next();", "in.next();")),
          new Flaw(
              "BACKLOGS_ARE_NOT_CHECKPOINTED",
              test(
                  "IncrementalCheckpointTest",
                  "everyPrefixOfAStreamHoldsAllThatArrivedBeforeItsLastWholeCheckpointBegan"),
              edit("Backlog", "checkpointEnd = size;", "")),
          // Something like it was made: a vertex with a self-loop came back from a crash as a root.
          new Flaw(
              "A_FORMER_ROOT_IS_NOT_SAVED_AGAIN",
              seeds(n -> new WideScenario(6 * n)),
              edit("UnionFindStore", "later); dirty.mark(row);", "later);")),
          new Flaw(
              "SNAPSHOT_IGNORES_ITS_PREDECESSOR",
              drill("SNAPSHOT_AFTER_A_REWIND"),
              edit("PartBuilder", "previous.forEach(", "List.<TableFile>of().forEach(")),
          new Flaw(
              "A_RESUMED_SUM_STARTS_FROM_NOTHING",
              drill("RESUMED_FIRINGS"),
              edit("AggregateOperator", "sum.addLimb(limb, in.next());", "in.next();")),
          new Flaw(
              "A_RESUMED_JOIN_SKIPS_A_FACT",
              drill("LONG_JOIN_WITH_A_SET"),
              edit(
                  "StoreJoin",
                  "int resumeAt = in.nextInt();",
                  "int resumeAt = in.nextInt(); resumeAt = resumeAt < 0 ? resumeAt :"
                      + " chains.next(resumeAt);")),
          new Flaw(
              "A_RESUMED_JOIN_SKIPS_THE_REST",
              drill("RESUMED_JOIN_WITH_IMPROVING_VALUES"),
              edit(
                  "StoreJoin",
                  "resumeAt = in.nextInt();",
                  "resumeAt = Math.min(in.nextInt(), -1);")),
          new Flaw(
              "A_HALF_SAVED_BATCH_COUNTS_AS_SAVED",
              test(
                  "IncrementalCheckpointTest",
                  "aBatchThatIsMergedWhileHalfSavedCostsNoOtherRowsTheirPlace"),
              edit("Backlog", "Math.min(rows, saved - taken)", "taken < saved ? rows : 0")),
          new Flaw(
              "ANY_SPILL_BEGINS_TURNS",
              transcript("spills-of-the-stage-before"),
              edit(
                  "OutOfCoreRecovery",
                  "pager.isThrashing() || hasMuchToWrite(pager, sets)",
                  "true")),
          new Flaw(
              "DENSE_FACTS_ARE_LEFT_OUT_OF_A_FULL_CHECKPOINT",
              transcript("memory-dense-state-restored"),
              edit("KeyedFacts", "if (hasImage) {", "if (true) {")),
          new Flaw(
              "A_CHECKPOINT_MISSES_FACTS_THAT_MOVE",
              test(
                  "IndexedFactsTest",
                  "aCheckpointDuringWhichTheFactsMoveStillHoldsAllThatCameBeforeIt"),
              edit("KeyedFacts", "dirtySlots.restartPass(slots.capacity());", "")),
          new Flaw(
              "FACTS_IN_TRANSIT_ARE_ONLY_SWEPT",
              drill("SWEEPS"),
              edit("FiringQueue", "generation <= ahead ?", "generation < FIRING ?")),
          new Flaw(
              "A_SWEEP_GOES_TO_EVERY_PARTITION",
              drill("SWEEP_OF_A_DEEP_TREE"),
              edit("FiringQueue", "return takenBySweep;", "return false;")),
          new Flaw(
              "KEYS_THAT_A_RULE_READS_ARE_LEFT_OUT",
              drill("SWEEPS"),
              edit("FragmentedPlan", "&& !each.carriesAnyOf(keyWidth)", "")),
          new Flaw(
              "IDLE_WORKERS_FLUSH_AT_ONCE",
              drill("PACKETS_OF_A_WIDE_FRONTIER"),
              edit("FlushPolicy", "SHARE_HELD = 0.5", "SHARE_HELD = 0")),
          new Flaw(
              "A_RECURSION_WAITS_FOR_EVERY_SCAN",
              drill("SCAN_BESIDE_A_RECURSION"),
              edit("DeltaScheduler", "plan.plan().recursive()", "false")),
          new Flaw(
              "A_NEW_LEADER_KNOWS_NO_AGE",
              drill("SWEEP_UNDER_A_NEW_LEADER"),
              edit("WaveAgent", "beganNanos.containsKey(stage.id())", "false")),
          new Flaw(
              "THIRD_COPIES_COMPETE_WITH_A_RECOVERY",
              drill("THIRD_COPIES_WAIT_FOR_A_SWEEP"),
              edit("ColdRepair", "followsLoss(nowNanos) && isBusy", "false")),
          new Flaw(
              "THIRD_COPIES_WAIT_IN_AN_IDLE_CLUSTER",
              drill("THIRD_COPIES_WAIT_FOR_A_SWEEP"),
              edit("ColdRepair", " && isBusy", "")),
          new Flaw(
              "A_LATER_REWIND_ENDS_A_SWEEP",
              test("IndexedFactsTest", "aSweepThatWasCutShortGoesOnAfterARestoreAndALaterRewind"),
              edit("FiringQueue", "generation <= point", "stamp <= point")));

  private StateFlaws() {}
}
