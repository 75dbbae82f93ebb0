package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the leader's handling of nodes, copies, requests and time. */
final class MembershipFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "A_LOAD_WAITS_OUT_NO_SILENCE",
              drill("BRIEF_SILENCE_IN_A_PASS"),
              edit(
                  "TakeoverEstimate",
                  "Math.max(workMillis, loadMillis(beganMillis))",
                  "0 + workMillis")),
          new Flaw(
              "OWNER_AND_BACKUP_NEVER_SWAP",
              drill("INSTANT_RESTART"),
              edit("HandoverScheduler", "} else if (!sealing) {", "} else if (false) {")),
          new Flaw(
              "BACKUPS_IGNORE_RACKS",
              drill("RACK_DESTROYED_BEFORE_THE_THIRD_COPY"),
              edit("Member", "identity.rack().isEmpty()", "true")),
          new Flaw(
              "CLUSTERED_LOADS_HAVE_TWO_COPIES",
              drill("ONE_COPY_OVERWRITTEN_AND_ANOTHER_DESTROYED"),
              edit("ReplicationPolicy", "if (!state.isIrreplaceable(table)) {", "if (false) {"),
              edit("LastCopies", "workingState.put(new IrreplaceableTable(table));", "")),
          new Flaw(
              "AN_EXCUSED_REPLICA_COUNTS_AS_A_COPY",
              drill("STAND_INS_FOR_AN_ANSWER"),
              edit(
                  "ReplicaTracker",
                  "&& report.standIns().mayLack(part)",
                  "&& !report.standIns().concerns(part.table())")),
          new Flaw(
              "ONE_STAND_IN_COUNTS_TWICE",
              Catcher.test("StandInCountingTest", "oneStandInCountsForOneReplica"),
              edit(
                  "ReplicaTracker",
                  "if (standIns.isEmpty()) {",
                  "if (!standIns.isEmpty()) { return false; } else if (true) {")),
          new Flaw(
              "LOST_BLOCKS_ARE_NOT_ASKED_FOR",
              drill("FAULT_IN_A_CLUSTERED_LOAD"),
              edit("StagedBlocks", "if (!prompt.contains(block.ordinal())) {", "if (false) {")),
          new Flaw(
              "OWNERS_CHANGE_WITHIN_AN_EPOCH",
              drill("DRAIN_UNDONE"),
              edit("Rebalancer", "!owners().equals(before)", "false")),
          new Flaw(
              "STUTTERING_IS_TOLERATED",
              drill("REPEATED_PAUSES"),
              edit("ProcessorGauge", "return pauses > 1", "return false")),
          new Flaw(
              "LONG_STEPS_ARE_PAUSES",
              drill("BUSY_LEADER_ON_STARVED_PROCESSORS"),
              edit("ProcessorGauge", "hardware.pausedNanos() - pausedNanos", "now - awakeAt")),
          new Flaw(
              "SICK_NODES_KEEP_THEIR_WORK",
              drill("HUNG_DISK_IN_A_LOAD"),
              edit("SickNodes", "&& areBackupsReady(member.id())", "&& false")),
          new Flaw(
              "A_SICK_LEADER_STAYS",
              drill("SICK_LEADER_OF_THREE"),
              edit("SickNodes", "if (!fit.isEmpty())", "if (false)")),
          new Flaw(
              "EVERY_SICK_NODE_IS_RELIEVED",
              drill("MANY_SICK_NODES"),
              edit("FullDiskExclusions", "members / MOST_EXCLUDED_DIVISOR", "members")),
          new Flaw(
              "ONE_SLOW_TEST_IS_ENOUGH",
              drill("NOBODY_IS_SICK"),
              edit("FailSlowDetector", "now - contradictedSince >= evidenceNanos", "true")),
          new Flaw(
              "SICK_NODES_ARE_NEVER_ASKED",
              drill("LAST_COPY_ON_A_SICK_NODE"),
              edit("ReplicaSearch", "asksSick = true;", "")),
          new Flaw(
              "YOUNG_STAGES_HOLD_UP_HANDOVERS",
              test(
                  "RebalancingTest",
                  "aHandoverDoesNotWaitForCheckpointsOfShortStagesBesideALongOne"),
              edit(
                  "HandoverScheduler",
                  "aim -> isReady(aim, lastStage)",
                  "aim -> isReady(aim, EVERY_STAGE)")),
          new Flaw(
              "ANOTHER_CLUSTER_IS_ANSWERED",
              drill("REQUEST_AFTER_WRONG_START"),
              edit("Leader", "refusal.isPresent()", "false")),
          new Flaw(
              "NOBODY_HANGS_UP",
              drill("POWER_RETURNS"),
              edit("StateDispatcher", ".forEach(departed);", ".forEach(_ -> {});")),
          new Flaw(
              "HANDOVERS_WAIT_FOR_EACH_OTHER",
              test("LeaderTermTest", "aHandoverThatIsReadyDoesNotWaitForOneThatNeverIs"),
              edit("HandoverScheduler", "!ready.isEmpty() &&", "ready.equals(moving) &&")),
          new Flaw(
              "WALL_CLOCK_EXPIRES_SNAPSHOTS",
              drill("SNAPSHOT_AND_A_LONE_WRONG_CLOCK"),
              edit("WorkingState", "published.atMillis() + skipped", "published.atMillis()")),
          new Flaw(
              "WALL_CLOCKS_MEASURE_A_LONE_RESTART",
              test("OutageTest", "nodesThatKeptRunningCorrectClocksThatAllJumpedALittle"),
              edit("MembershipManager", "workingState.boundOutage(from, reply.idleNanos());", "")),
          new Flaw(
              "UNHEARD_SNAPSHOTS_ARE_TAKEN_AGAIN",
              drill("SNAPSHOT_AT_A_DEAF_NODE"),
              edit("PendingRequests", "snapshots.putLast(key, reply);", "")),
          new Flaw(
              "HANDOVERS_WAIT_FOR_EVERY_CHECKPOINT",
              test("RebalancingTest", "aYoungStageIsBegunAgainRatherThanWaitForItsCheckpoints"),
              edit("HandoverScheduler", "costOfRedoing(stage) > policy.gainOfSome(1)", "true")));

  private MembershipFlaws() {}
}
