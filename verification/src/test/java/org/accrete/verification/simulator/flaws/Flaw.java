package org.accrete.verification.simulator.flaws;

import java.util.List;
import org.accrete.verification.simulator.RandomScenario;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.drills.Drill;

/** Mistakes that are easy to make, as edits to the production sources. */
enum Flaw {
  IDLE_CHECK_WITHOUT_COUNTS(
      edit(
          "StageCoordinator",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "termination.observe(report.activity().idle(),"
              + " org.accrete.runtime.progress.termination.BatchCounts.ZERO)")),

  ONE_WAVE_TO_TERMINATE(
      edit(
          "StageCoordinator",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "report.activity().idle() && report.activity().all().balanced()")),

  SURVIVORS_DO_NOT_FIRE_AGAIN(
      edit(
          "Partition",
          "earliestMissedRewind(rewinds); int earlier",
          "restored ? earliestMissedRewind(rewinds) : Generation.EVERYTHING; restored = false; int"
              + " earlier"),
      edit(
          "Partition",
          "public void restore(CheckpointMetadata metadata) {",
          "boolean restored; public void restore(CheckpointMetadata metadata) { restored = true;")),

  COMBINER_OUTLIVES_ITS_EPOCH(
      edit(
          "ChannelSender",
          "private int generation;",
          "private int generation; static final java.util.Map<Memory, java.util.Map<Integer,"
              + " SenderCombiner>> KEPT = java.util.Collections.synchronizedMap(new"
              + " java.util.WeakHashMap<>());"),
      edit(
          "ChannelSender",
          "new SenderCombiner(channel, frameWriter.symbols, limits, memory)",
          "KEPT.computeIfAbsent(memory, _ -> new java.util.HashMap<>()).computeIfAbsent(number, _"
              + " -> new SenderCombiner(channel, frameWriter.symbols, limits, new"
              + " org.accrete.core.memory.NativeMemory()))"),
      edit("ChannelSender", "combiner.close();", "")),

  COVERS_BEFORE_DRAINING(
      edit(
          "WaveHandler",
          "partition.drained(wave.drained())",
          "partition.drained(wave.generation() - 1)")),

  DRAINS_WHILE_A_SENDER_BUFFERS(
      edit("Outbox", "flush(); return batchCounter;", "return batchCounter;"),
      edit(
          "EpochEvaluation",
          "new WorkerActivity(pending() == 0,",
          "new WorkerActivity(pending() == 0 && budgetSinceFlush == 0,")),

  /** Harmless alone, since the engine drains one generation at a time; so that goes too. */
  EARLIER_GENERATIONS_NOT_COUNTED(
      edit("GenerationClock", "!draining && nowNanos", "nowNanos"),
      edit(
          "BatchCounter",
          "void add(int generation) {",
          "final java.util.Map<Integer, Long> each = new java.util.HashMap<>(); void add(int"
              + " generation) { each.merge(generation, 1L, Long::sum);"),
      edit(
          "BatchCounter",
          "newest >= generation ? total - ofNewest : total",
          "each.getOrDefault(generation - 1, 0L)")),

  ONE_WAVE_TO_DRAIN(edit("GenerationClock", "older.observe(true, counts)", "counts.balanced()")),

  OLD_EPOCHS_MESSAGES_COUNTED(
      edit(
          "Engine",
          "deliver(header.stage(), header.epoch(),",
          "deliver(header.stage(), Math.max(epoch, header.epoch()),")),

  PENDING_AGAIN_NOT_CHECKPOINTED(edit("FiringQueue", "dirty.mark(fact);", "")),

  MISSED_REWINDS_FORGOTTEN(
      edit("Partition", "Math.min(covers, earliestMissedRewind(rewinds))", "covers"),
      edit(
          "Partition",
          "earliestMissedRewind(rewinds); int earlier",
          "rewinds.getLast().point(); covers = Math.min(covers, point); int earlier")),

  NARROWED_ROWS_REMEMBERED_AS_SENT(
      edit("Outbox", "cause >= generation && !restricted", "cause >= generation")),

  /** After a rewind all cover the same, although some have yet to be sent what they lost. */
  BEHIND_ONLY_WHILE_COVERING_LESS(
      edit(
          "Rewind",
          "List.copyOf(everRestored)",
          "everRestored.stream().filter(each -> covers.get(each) < leastOfOthers).toList()")),
  MATERIALIZED_ROWS_ARE_DROPPED(
      edit(
          "OperatorChain",
          "depth = materializeBefore - 1; materialize();",
          "depth = materializeBefore - 1;")),

  BACKLOGS_ARE_NOT_CHECKPOINTED(edit("Backlog", "cutEnd = size;", "")),

  A_WORKER_WITH_A_BACKLOG_IS_IDLE(
      edit(
          "EpochEvaluation",
          "new WorkerActivity(pending() == 0,",
          "new WorkerActivity(deltaScheduler.pending() == 0,")),

  /** This one was made: it takes the fixpoint that links have reached to be the only one. */
  LINKS_STOP_AT_THE_SEAL(edit("Partition", "AT_FIXPOINT && uniqueFixpoint", "AT_FIXPOINT")),

  PARTS_ARE_NOT_SYNCED(edit("PartFiles", "disk.sync(name(part));", "")),

  SNAPSHOT_IGNORES_ITS_PREDECESSOR(
      edit(
          "PartBuilder",
          "for (TableFile file : previous)",
          "for (TableFile file : List.<TableFile>of())")),

  COUNTED_RELATION_LISTED_AS_AN_OUTPUT(
      edit("StatusReporter", "detailed || isOutput(submission, output.relation())", "true")),

  SNAPSHOT_GOES_WITH_ITS_HOLDERS(
      edit(
          "LostTableHandler",
          "state.all(PublishedSnapshot.class).forEach(published ->"
              + " published.tables().values().forEach(lost::remove));",
          "")),

  MOVED_ROWS_ARE_NOT_CHECKPOINTED(edit("DirtySuffix", "start = Math.min(start, from);", "")),

  CHECKPOINT_ENDS_AMONG_MOVED_ROWS(edit("DirtySuffix", "cutEnd = to;", "")),

  NOTHING_IS_CHECKPOINTED(
      edit("CheckpointSender", "return partition.covers() > saved &&", "return false &&")),

  NOTHING_IS_WRITTEN_BACK(edit("StorageAgent", "backgroundSync.advance();", "")),

  LONG_FIRINGS_ARE_NOT_MATERIALIZED(edit("DeltaScheduler", "isOverdue(current)", "false")),

  TESTED_COUNT_JOINS_AT_EVERY_RISE(
      edit("BinaryJoinSplitter", "split(testOnce(clause))", "split(clause)")),

  STAGE_GIVEN_UP_IS_NOT_REPORTED(
      edit(
          "LostTableHandler",
          "run.abandonedStage = run.abandonedStage.or(() -> Optional.of(abandonedStage));",
          "")),

  A_NEW_EPOCH_FORGETS_THE_REPLAY(
      edit("ReplayProgress", "if (facts > 0) {", "finish(); if (facts > 0) {")),

  A_WORKER_OVERLOOKS_AN_EVICTION(edit("StageAssignment", "&& next.symbols == symbols", "")),

  NOBODY_HANGS_UP(edit("StateDispatcher", ".forEach(departed);", ".forEach(_ -> {});")),

  CHUNKS_ARE_REPEATED_BLINDLY(
      edit(
          "CheckpointSender",
          "requestStatus(unconfirmed.getLast().stream(), nowNanos);",
          "storedByBackup.keySet().forEach(to -> unconfirmed.forEach(each -> send(to, each)));")),

  EACH_REPEAT_TAKES_A_SNAPSHOT(edit("SnapshotManager", "published.sequence() > served", "false")),

  OLD_OWNER_IS_BACKUP_AT_ONCE(edit("Rebalancer", "towards(aim, now.get(aim.partition()))", "aim")),

  HANDOVERS_WAIT_FOR_EACH_OTHER(edit("Rebalancer", "handOver(ready);", "")),

  WALL_CLOCK_EXPIRES_SNAPSHOTS(edit("SnapshotManager", "workingState.guessedMillis()", "0")),

  NOTHING_NEW_PUSHES_SNAPSHOTS_OUT(
      edit("SnapshotManager", "different.size() > MOST_SHOWN", "newer >= MOST_SHOWN")),

  UNHEARD_SNAPSHOTS_ARE_TAKEN_AGAIN(edit("PendingRequests", "snapshots.putLast(key, reply);", "")),

  FLUSHES_AS_IF_NODES_WERE_FEW(edit("EpochEvaluation", "manyLinks ? members / 2 : 1", "1"));

  // The lists are immutable.
  @SuppressWarnings("ImmutableEnumChecker")
  private final List<SourceEdit> edits;

  Flaw(SourceEdit... edits) {
    this.edits = List.of(edits);
  }

  /** The n-th to try. Many flaws need a storm or a drill. */
  Scenario scenario(long n) {
    return switch (this) {
      case DRAINS_WHILE_A_SENDER_BUFFERS -> RandomScenario.withFaults(4 * n);
      case PENDING_AGAIN_NOT_CHECKPOINTED, MISSED_REWINDS_FORGOTTEN -> Drill.SECOND_CRASH.seeded(n);
      case NARROWED_ROWS_REMEMBERED_AS_SENT -> Drill.NARROWED_JOIN.seeded(n);
      case SNAPSHOT_GOES_WITH_ITS_HOLDERS -> Drill.SNAPSHOT_WITHOUT_HOLDERS.seeded(n);
      case BACKLOGS_ARE_NOT_CHECKPOINTED, A_WORKER_WITH_A_BACKLOG_IS_IDLE ->
          RandomScenario.withFaults(28 * n + 24);
      case ONE_WAVE_TO_TERMINATE, ONE_WAVE_TO_DRAIN -> Drill.RACING_WAVES.seeded(n);
      case LINKS_STOP_AT_THE_SEAL -> Drill.LINKS_SEAL.seeded(n);
      case MOVED_ROWS_ARE_NOT_CHECKPOINTED, CHECKPOINT_ENDS_AMONG_MOVED_ROWS ->
          Drill.RUNS_MERGE.seeded(n);
      case NOTHING_IS_CHECKPOINTED -> Drill.ONE_CRASH.seeded(n);
      case LONG_FIRINGS_ARE_NOT_MATERIALIZED, MATERIALIZED_ROWS_ARE_DROPPED ->
          Drill.LONG_FIRING.seeded(n);
      case NOTHING_IS_WRITTEN_BACK -> Drill.BLACKOUT.seeded(n);
      case TESTED_COUNT_JOINS_AT_EVERY_RISE -> Drill.RISING_COUNT.seeded(n);
      case STAGE_GIVEN_UP_IS_NOT_REPORTED -> Drill.STAGE_GIVEN_UP.seeded(n);
      case A_NEW_EPOCH_FORGETS_THE_REPLAY -> Drill.EPOCH_WHILE_REDOING.seeded(n);
      case A_WORKER_OVERLOOKS_AN_EVICTION -> Drill.BRIEF_EVICTION.seeded(n);
      case NOBODY_HANGS_UP -> Drill.POWER_RETURNS.seeded(n);
      case CHUNKS_ARE_REPEATED_BLINDLY -> Drill.SLOW_BACKUP.seeded(n);
      case EACH_REPEAT_TAKES_A_SNAPSHOT -> Drill.SNAPSHOT_ASKED_AT_ONCE.seeded(n);
      case OLD_OWNER_IS_BACKUP_AT_ONCE -> Drill.CRASH_AFTER_HANDOVER.seeded(n);
      case HANDOVERS_WAIT_FOR_EACH_OTHER -> Drill.PARTITIONS_RETURN.seeded(n);
      case WALL_CLOCK_EXPIRES_SNAPSHOTS -> Drill.SNAPSHOT_AND_WRONG_CLOCKS.seeded(n);
      case NOTHING_NEW_PUSHES_SNAPSHOTS_OUT -> Drill.SNAPSHOT_OF_NOTHING_NEW.seeded(n);
      case UNHEARD_SNAPSHOTS_ARE_TAKEN_AGAIN -> Drill.SNAPSHOT_AT_A_DEAF_NODE.seeded(n);
      case FLUSHES_AS_IF_NODES_WERE_FEW -> Drill.MANY_LINKS.seeded(n);
      default -> RandomScenario.withFaults(n);
    };
  }

  List<SourceEdit> edits() {
    return edits;
  }

  private static SourceEdit edit(String type, String sound, String flawed) {
    return new SourceEdit(type, sound, flawed);
  }
}
