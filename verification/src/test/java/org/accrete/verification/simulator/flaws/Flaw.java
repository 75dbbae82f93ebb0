package org.accrete.verification.simulator.flaws;

import java.util.List;
import java.util.function.LongFunction;
import org.accrete.verification.simulator.RandomScenario;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.WideScenario;
import org.accrete.verification.simulator.drills.Drill;

/** Mistakes that are easy to make, as edits to the production sources, and what catches each. */
enum Flaw {
  IDLE_CHECK_WITHOUT_COUNTS(
      drill(Drill.RACING_WAVES),
      edit(
          "StageCoordinator",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "termination.observe(report.activity().idle(),"
              + " org.accrete.runtime.progress.termination.BatchCounts.ZERO)")),

  ONE_WAVE_TO_TERMINATE(
      drill(Drill.RACING_WAVES),
      edit(
          "StageCoordinator",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "report.activity().idle() && report.activity().all().balanced()")),

  SURVIVORS_DO_NOT_FIRE_AGAIN(
      drill(Drill.SECOND_CRASH),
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
      drill(Drill.SECOND_CRASH),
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
      drill(Drill.RACING_WAVES),
      edit(
          "WaveHandler",
          "partition.drained(wave.drained())",
          "partition.drained(wave.generation() - 1)")),

  DRAINS_WHILE_A_SENDER_BUFFERS(
      seeds(n -> RandomScenario.withFaults(4 * n)),
      edit("EpochEvaluation", "outbox.flush(); updateReplayProgress();", "updateReplayProgress();"),
      edit(
          "EpochEvaluation",
          "new WorkerActivity(pending() == 0,",
          "new WorkerActivity(pending() == 0 && budgetSinceFlush == 0,")),

  /** Harmless alone, since the engine drains one generation at a time; so that goes too. */
  EARLIER_GENERATIONS_NOT_COUNTED(
      drill(Drill.RACING_WAVES),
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

  ONE_WAVE_TO_DRAIN(
      drill(Drill.RACING_WAVES),
      edit("GenerationClock", "older.observe(true, counts)", "counts.balanced()")),

  OLD_EPOCHS_MESSAGES_COUNTED(
      drill(Drill.LATE_BATCHES),
      edit(
          "Engine",
          "deliver(header.stage(), header.epoch(),",
          "deliver(header.stage(), Math.max(epoch, header.epoch()),")),

  PENDING_AGAIN_NOT_CHECKPOINTED(
      test("StoreStateTest", "aRewindReachesTheBackup"),
      edit("FiringQueue", "dirty.mark(fact);", "")),

  MISSED_REWINDS_FORGOTTEN(
      drill(Drill.SECOND_CRASH),
      edit("Partition", "Math.min(covers, earliestMissedRewind(rewinds))", "covers"),
      edit(
          "Partition",
          "earliestMissedRewind(rewinds); int earlier",
          "rewinds.getLast().point(); covers = Math.min(covers, point); int earlier")),

  NARROWED_ROWS_REMEMBERED_AS_SENT(
      drill(Drill.NARROWED_JOIN_WITH_LATER_FACTS),
      edit(
          "ChannelSender",
          "send(wantedRows, kept, rowsGeneration, combinable, from);",
          "send(wantedRows, kept, rowsGeneration, combinable, from);"
              + " if (combiner != null) { combiner.filter(columns, count); }")),

  /** After a rewind all cover the same, although some have yet to be sent what they lost. */
  BEHIND_ONLY_WHILE_COVERING_LESS(
      test("RewindTest", "aRestoredPartitionStaysBehindThroughLaterRewinds"),
      edit(
          "Rewind",
          "List.copyOf(everRestored)",
          "everRestored.stream().filter(each -> covers.get(each) < leastOfOthers).toList()")),
  A_RESUMED_JOIN_READS_NEW_VALUES(
      test("StoreJoinTest", "aResumedJoinGivesTheRestOfItsVectorAsIfNothingHadImproved"),
      edit("StoreJoin", "values[row] = in.next();", "in.next();")),

  REWIND_NEEDS_DISCARDED_ROWS(
      drill(Drill.CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS),
      edit("StageCoordinator", "next.point() < counts.earliestRewind()", "false")),

  OWNER_AND_BACKUP_NEVER_SWAP(
      drill(Drill.INSTANT_RESTART),
      edit("HandoverScheduler", "} else if (!sealing) {", "} else if (false) {")),

  OLDER_ROWS_ARE_COMBINED(
      test("OutboxTest", "anOlderRowIsSentAlthoughItsNewerTwinHasBeen"),
      edit("Outbox", "combinable = cause >= generation", "combinable = true")),

  BACKLOGS_ARE_NOT_CHECKPOINTED(
      test(
          "IncrementalCheckpointTest",
          "everyPrefixOfAStreamHoldsAllThatArrivedBeforeItsLastWholeCheckpointBegan"),
      edit("Backlog", "checkpointEnd = size;", "")),

  A_WORKER_WITH_A_BACKLOG_IS_IDLE(
      seeds(n -> RandomScenario.withFaults(28 * n + 24)),
      edit(
          "EpochEvaluation",
          "new WorkerActivity(pending() == 0,",
          "new WorkerActivity(deltaScheduler.pending() == 0,")),

  /** This one was made: it takes the fixpoint that links have reached to be the only one. */
  LINKS_STOP_AT_THE_SEAL(
      drill(Drill.LINKS_SEAL), edit("Partition", "AT_FIXPOINT && uniqueFixpoint", "AT_FIXPOINT")),

  /** Something like it was made: a vertex with a self-loop came back from a crash as a root. */
  A_FORMER_ROOT_IS_NOT_SAVED_AGAIN(
      seeds(n -> new WideScenario(3 * n)),
      edit("UnionFindStore", "later); dirty.mark(row);", "later);")),
  PARTS_ARE_NOT_SYNCED(
      drill(Drill.BLACKOUT_AFTER_A_LOAD), edit("PartFiles", "disk.sync(name(part));", "")),

  LOST_BLOCKS_ARE_NOT_ASKED_FOR(
      drill(Drill.FAULT_IN_A_CLUSTERED_LOAD),
      edit("ReplicaTracker", "!unavailable().contains(table)", "true")),

  SNAPSHOT_IGNORES_ITS_PREDECESSOR(
      drill(Drill.SNAPSHOT_AFTER_A_REWIND),
      edit(
          "PartBuilder",
          "for (TableFile file : previous)",
          "for (TableFile file : List.<TableFile>of())")),

  SUSPENDED_STAGE_FIRES(
      transcript("suspended-through-a-crash"),
      edit("StageTask", " && !assignment.order.suspended()", "")),

  SUSPENDED_STAGE_TAKEN_FOR_STUCK(
      transcript("suspended-through-a-crash"),
      edit("StageCoordinator", " || order.suspended()", "")),

  COUNTED_RELATION_LISTED_AS_AN_OUTPUT(
      drill(Drill.LISTING),
      edit("StatusReporter", "detailed || isOutput(submission, output.relation())", "true")),

  SNAPSHOT_GOES_WITH_ITS_HOLDERS(
      drill(Drill.SNAPSHOT_WITHOUT_HOLDERS),
      edit(
          "LostTableHandler",
          "state.all(PublishedSnapshot.class).forEach(published ->"
              + " published.tables().values().forEach(lost::remove));",
          "")),

  MOVED_ROWS_ARE_NOT_CHECKPOINTED(
      test(
          "StoreStateTest",
          "anAppendOnlyStoreThatReordersItsRowsDuringCheckpointsStillSavesEveryOne"),
      edit("SuffixStore", "start = Math.min(start, from);", "")),

  CHECKPOINT_ENDS_AMONG_MOVED_ROWS(
      test(
          "StoreStateTest",
          "anAppendOnlyStoreThatReordersItsRowsDuringCheckpointsStillSavesEveryOne"),
      edit("SuffixStore", "checkpointEnd = to;", "")),

  NOTHING_IS_CHECKPOINTED(
      drill(Drill.ONE_CRASH),
      edit("CheckpointSender", "return partition.covers() > saved &&", "return false &&")),

  NOTHING_IS_WRITTEN_BACK(
      drill(Drill.BLACKOUT), edit("StorageAgent", "backgroundSync.advance();", "")),

  LONG_FIRINGS_ARE_NOT_SAVED(
      drill(Drill.LONG_FIRING), edit("DeltaScheduler", "&& isOverdue(current)", "&& false")),
  VECTORS_ARE_NOT_GIVEN_UP(
      drill(Drill.CRASH_IN_A_VECTOR_OF_SLOW_FACTS),
      edit(
          "DeltaScheduler",
          "&& isOverdue(current)",
          "&& current.facts == 1 && isOverdue(current)")),
  MARKS_OUTLIVE_A_REWIND(
      drill(Drill.RESUMED_FIRINGS), edit("Partition", "firingMarks.rewind(point)", "0")),
  A_RESUMED_SUM_STARTS_FROM_NOTHING(
      drill(Drill.RESUMED_FIRINGS),
      edit("AggregateOperator", "sum.addLimb(limb, in.next());", "in.next();")),
  A_RESUMED_JOIN_SKIPS_A_FACT(
      drill(Drill.LONG_JOIN_WITH_A_SET),
      edit(
          "StoreJoin",
          "int resumeAt = in.nextInt();",
          "int resumeAt = in.nextInt(); resumeAt = resumeAt < 0 ? resumeAt :"
              + " chains.next(resumeAt);")),
  A_RESUMED_JOIN_SKIPS_THE_REST(
      drill(Drill.RESUMED_JOIN_WITH_IMPROVING_VALUES),
      edit("StoreJoin", "resumeAt = in.nextInt();", "resumeAt = Math.min(in.nextInt(), -1);")),
  OWNERS_CHANGE_WITHIN_AN_EPOCH(
      drill(Drill.DRAIN_UNDONE), edit("Rebalancer", "!owners().equals(before)", "false")),
  A_LOST_BATCH_GOES_UNNOTICED(
      drill(Drill.VANISHED_BATCH), edit("GenerationClock", "return stillNanos;", "return 0;")),
  A_NEW_LEADER_REVIEWS_AT_ONCE(
      test("EstimateReviewTest", "aNewLeaderAsksOnlyWhenTheLastOneWouldHave"),
      edit("EstimateReview", "inherited = true;", "")),
  A_LOST_NODE_MAKES_MEMORY_SHORT(
      test("SharingTest", "theLossOfANodeMakesNoQueryYield"),
      edit("SpaceManager", "all > space.fullMemoryBytes()", "all > space.memoryBytes()")),
  STUTTERING_IS_TOLERATED(
      test("FailureDetectorTest", "aNodeWhosePausesGrowWithItsTimeoutIsLost"),
      edit("StutterDetector", "return stutteredAt.containsKey(node)", "return false")),
  YOUNG_STAGES_HOLD_UP_HANDOVERS(
      test("RebalancingTest", "aHandoverDoesNotWaitForCheckpointsOfShortStagesBesideALongOne"),
      edit(
          "HandoverScheduler",
          "aim -> isReady(aim, lastStage)",
          "aim -> isReady(aim, EVERY_STAGE)")),
  CHECKPOINTS_ARE_NOT_SOUGHT(
      drill(Drill.BOTH_HOLDERS_RESTARTED),
      edit("StageDecisionHandler", "!membership.seeksCheckpoints(stage, staleCovers)", "true")),

  TESTED_COUNT_JOINS_AT_EVERY_RISE(
      drill(Drill.RISING_COUNT_OF_A_COMPUTED_GROUP),
      edit("BinaryJoinSplitter", "split(testOnce(clause))", "split(clause)")),

  STAGE_GIVEN_UP_IS_NOT_REPORTED(
      drill(Drill.STAGE_GIVEN_UP),
      edit(
          "LostTableHandler",
          "run.abandonedStage = run.abandonedStage.or(() -> Optional.of(abandoned));",
          "")),

  A_NEW_EPOCH_FORGETS_THE_REPLAY(
      drill(Drill.EPOCH_WHILE_REDOING),
      edit(
          "ReplayProgress",
          "facts.queue(afterEpoch, pendingAgain);",
          "finish(); nanos.debts.clear(); facts.queue(afterEpoch, pendingAgain);")),

  A_WORKER_OVERLOOKS_AN_EVICTION(
      drill(Drill.BRIEF_EVICTION), edit("StageAssignment", "&& next.symbols == symbols", "")),

  ANOTHER_CLUSTER_IS_ANSWERED(
      drill(Drill.REQUEST_AFTER_WRONG_START), edit("Leader", "refusal.isPresent()", "false")),

  NOBODY_HANGS_UP(
      drill(Drill.POWER_RETURNS),
      edit("StateDispatcher", ".forEach(departed);", ".forEach(_ -> {});")),

  CHUNKS_ARE_REPEATED_BLINDLY(
      drill(Drill.SLOW_BACKUP),
      edit(
          "ChunkWindow",
          "requestStatus(unconfirmed.getLast().stream(), nowNanos);",
          "storedByBackup.keySet().forEach(to -> unconfirmed.forEach(each -> send(to, each)));")),

  EACH_REPEAT_TAKES_A_SNAPSHOT(
      drill(Drill.SNAPSHOT_ASKED_AT_ONCE),
      edit("SnapshotManager", "published.sequence() > served", "false")),

  /** The search for checkpoints makes up for it if the node returns, so that goes too. */
  OLD_OWNER_IS_BACKUP_AT_ONCE(
      drill(Drill.CRASH_AFTER_HANDOVER),
      edit("StageDecisionHandler", "!membership.seeksCheckpoints(stage, staleCovers)", "true"),
      edit("HandoverScheduler", "towards(aim, now.get(aim.partition()), lastStage)", "aim")),

  HANDOVERS_WAIT_FOR_EACH_OTHER(
      test("LeaderTermTest", "aHandoverThatIsReadyDoesNotWaitForOneThatNeverIs"),
      edit("HandoverScheduler", "!ready.isEmpty() &&", "ready.equals(moving) &&")),

  WALL_CLOCK_EXPIRES_SNAPSHOTS(
      drill(Drill.SNAPSHOT_AND_A_LONE_WRONG_CLOCK),
      edit("WorkingState", "published.atMillis() + skipped", "published.atMillis()")),

  WALL_CLOCKS_MEASURE_A_LONE_RESTART(
      test("OutageTest", "nodesThatKeptRunningCorrectAClockThatIsALittleOff"),
      edit("WorkingState", "time.boundOutage(idleNanos);", "")),

  NOTHING_NEW_PUSHES_SNAPSHOTS_OUT(
      drill(Drill.SNAPSHOT_OF_NOTHING_NEW),
      edit("SnapshotManager", "different.size() > MOST_SHOWN", "newer >= MOST_SHOWN")),

  UNHEARD_SNAPSHOTS_ARE_TAKEN_AGAIN(
      drill(Drill.SNAPSHOT_AT_A_DEAF_NODE),
      edit("PendingRequests", "snapshots.putLast(key, reply);", "")),

  FLUSHES_AS_IF_NODES_WERE_FEW(
      drill(Drill.MANY_LINKS), edit("EpochEvaluation", "manyLinks ? members / 2 : 1", "1")),

  OVERDUE_ROWS_KEEP_THEIR_GENERATION(
      transcript("generation-overdue"),
      edit("EpochEvaluation", "overdue && !partition.isFinished()", "false")),

  A_HALF_SAVED_BATCH_COUNTS_AS_SAVED(
      test(
          "IncrementalCheckpointTest",
          "aBatchThatIsMergedWhileHalfSavedCostsNoOtherRowsTheirPlace"),
      edit("Backlog", "Math.min(rows, saved - taken)", "taken < saved ? rows : 0")),

  A_FURTHER_BACKUP_RESTARTS_THE_STREAM(
      test("CheckpointSenderTest", "aFurtherBackupWaitsUntilTheMainOneHasItsCheckpoint"),
      edit(
          "CheckpointSender",
          "!window.backups().contains(backups.getFirst())",
          "!window.backups().containsAll(backups)")),

  MARKS_ARE_NOT_CHECKPOINTED(
      drill(Drill.LONG_RANGE),
      edit("Partition", "firingMarks.restore(metadata.firingMarks());", "")),

  HANDOVERS_WAIT_FOR_EVERY_CHECKPOINT(
      test("RebalancingTest", "aYoungStageIsBegunAgainRatherThanWaitForItsCheckpoints"),
      edit("HandoverScheduler", "costOfRedoing(stage) > policy.gainOfSome(1)", "true")),

  ANY_SPILL_BEGINS_TURNS(
      transcript("spills-of-the-stage-before"),
      edit("OutOfCoreRecovery", "pager.isThrashing() || hasMuchToWrite(pager, sets)", "true")),

  REPLAY_GOES_TO_EVERY_PARTITION(
      transcript("crash-narrows-what-is-sent-again"),
      edit("Outbox", "onlyForRestored && channels.get(channel).isLastHop()", "false")),

  LAST_EXCHANGE_GOES_TO_EVERY_PARTITION(
      transcript("crash-narrows-the-last-exchange"),
      edit("Outbox", "channels.get(channel).isLastHop()", "channels.get(channel).level() == 0")),

  EARLY_FRAMES_ARE_DROPPED(
      transcript("epoch-keeps-early-frames"), edit("Engine", "earlyFrames.add(frame);", "")),

  MISSING_CHUNKS_ARE_NOT_SENT_AGAIN(
      transcript("checkpoint-lost-on-the-way"),
      edit("ChunkWindow", "resend(from, missing.request(), nowNanos);", "")),

  WORK_GOES_ON_UNSAVED(
      transcript("checkpoints-refused-for-long"),
      edit("CheckpointSender", "keepsBeingRefused(refusedNanos, MAX_LAG_NANOS)", "false")),

  A_REFUSED_STREAM_IS_NOT_REPLACED(
      transcript("checkpoint-refused"),
      edit("CheckpointSender", "postpone(nowNanos, RETRY_NANOS);", "disable();")),

  /** This one was made. */
  SEALED_LINKS_GET_NO_NEW_BACKUP(
      transcript("seal-crash-and-then-checkpoints"),
      edit("OwnedPartition", "isOnePass() || !partition.isFinished()", "isOnePass()")),

  FAILED_PARTS_ARE_NOT_WRITTEN_AGAIN(
      transcript("seal-on-a-full-disk"),
      edit("OwnedPartition", "sealer.job().ifPresent(SealJob::markUnconfirmed);", "")),

  /** This one was made. */
  A_FAILED_SNAPSHOT_LEAVES_THE_LAST_ONE(
      transcript("snapshot-refused-in-a-lost-wave"),
      edit("OwnedPartition", "snapshot = null; snapshotTable =", "snapshotTable =")),

  DAMAGED_BLOCKS_ARE_READ(
      transcript("input-damaged-while-it-is-read"),
      edit("BlockVerifier", "throw new CorruptBlock(part, block << BLOCK_BITS);", "")),

  /** This one was made. */
  DAMAGED_SPILLS_ARE_READ(
      drill(Drill.ROT_IN_SPILLS),
      edit("LineChecksums", "sums.getLong(line * Long.BYTES) != sum", "false")),
  A_SHORTAGE_IS_NEVER_FORGOTTEN(
      transcript("memory-full-in-an-earlier-epoch"),
      edit("FailureDiagnoser", "kind = StageFailure.Kind.MEMORY_FULL;", "")),
  THE_QUOTA_IS_IGNORED(
      transcript("memory-quota"),
      edit("StageCoordinator", "workload.memoryBytes() <= order.quotaBytes()", "true")),

  DENSE_FACTS_ARE_LEFT_OUT_OF_A_FULL_CHECKPOINT(
      transcript("memory-dense-state-restored"),
      edit("KeyedFacts", "!isDense(fact) || dense.contains(fact - denseStart)", "!isDense(fact)"));

  // Both are immutable.
  @SuppressWarnings("ImmutableEnumChecker")
  private final Catcher catcher;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<SourceEdit> edits;

  Flaw(Catcher catcher, SourceEdit... edits) {
    this.catcher = catcher;
    this.edits = List.of(edits);
  }

  Catcher catcher() {
    return catcher;
  }

  List<SourceEdit> edits() {
    return edits;
  }

  private static SourceEdit edit(String type, String sound, String flawed) {
    return new SourceEdit(type, sound, flawed);
  }

  private static Catcher drill(Drill drill) {
    return new Catcher.Simulated(drill::seeded);
  }

  private static Catcher seeds(LongFunction<Scenario> nth) {
    return new Catcher.Simulated(nth);
  }

  private static Catcher transcript(String name) {
    return new Catcher.Transcript(name);
  }

  private static Catcher test(String type, String method) {
    return new Catcher.UnitTest(type, method);
  }
}
