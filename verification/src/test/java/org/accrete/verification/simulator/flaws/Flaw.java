package org.accrete.verification.simulator.flaws;

import java.util.List;
import org.accrete.verification.simulator.RandomScenario;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.drills.Drill;

/** Mistakes that are easy to make, as edits to the production sources. */
enum Flaw {
  IDLE_CHECK_WITHOUT_COUNTS(
      engine(
          "wave/Conductor",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "termination.observe(report.activity().idle(),"
              + " org.accrete.engine.termination.Tally.ZERO)")),

  ONE_WAVE_TO_TERMINATE(
      engine(
          "wave/Conductor",
          "termination.observe(report.activity().idle(), report.activity().all())",
          "report.activity().idle() && report.activity().all().balanced()")),

  SURVIVORS_DO_NOT_FIRE_AGAIN(
      engine(
          "partition/Partition",
          "missedPoint(rewinds); int earlier",
          "restored ? missedPoint(rewinds) : Generation.EVERYTHING; restored = false; int earlier"),
      engine(
          "partition/Partition",
          "public void restore(Standing standing) {",
          "boolean restored; public void restore(Standing standing) { restored = true;")),

  SENT_CACHE_OUTLIVES_ITS_EPOCH(
      engine(
          "exchange/Sender",
          "private int generation;",
          "private int generation; static final java.util.Map<Memory, java.util.Map<Integer,"
              + " SentCache>> KEPT = java.util.Collections.synchronizedMap(new"
              + " java.util.WeakHashMap<>());"),
      engine(
          "exchange/Sender",
          "new SentCache(channel, shipper.symbols, sizing, memory)",
          "KEPT.computeIfAbsent(memory, _ -> new java.util.HashMap<>()).computeIfAbsent(number, _"
              + " -> new SentCache(channel, shipper.symbols, sizing, new"
              + " org.accrete.base.memory.NativeMemory()))"),
      engine("exchange/Sender", "cache.close();", "")),

  COVERS_BEFORE_DRAINING(
      engine(
          "worker/Reporter",
          "partition.drained(wave.drained())",
          "partition.drained(wave.generation() - 1)")),

  DRAINS_WHILE_A_SENDER_BUFFERS(
      engine("exchange/Outbox", "flush(); return ledger;", "return ledger;"),
      engine(
          "worker/Evaluation",
          "new Activity(pending() == 0,",
          "new Activity(pending() == 0 && budgetSinceFlush == 0,")),

  /** Harmless alone, since the engine drains one generation at a time; so that goes too. */
  EARLIER_GENERATIONS_NOT_COUNTED(
      engine("wave/Generations", "!draining && nowNanos", "nowNanos"),
      engine(
          "termination/Ledger",
          "void add(int generation) {",
          "final java.util.Map<Integer, Long> each = new java.util.HashMap<>(); void add(int"
              + " generation) { each.merge(generation, 1L, Long::sum);"),
      engine(
          "termination/Ledger",
          "newest >= generation ? total - ofNewest : total",
          "each.getOrDefault(generation - 1, 0L)")),

  ONE_WAVE_TO_DRAIN(engine("wave/Generations", "older.observe(true, tally)", "tally.balanced()")),

  OLD_EPOCHS_MESSAGES_COUNTED(
      engine(
          "Engine",
          "deliver(header.stage(), header.epoch(),",
          "deliver(header.stage(), Math.max(epoch, header.epoch()),")),

  PENDING_AGAIN_NOT_CHECKPOINTED(engine("store/Stamps", "unsaved.mark(fact);", "")),

  MISSED_REWINDS_FORGOTTEN(
      engine("partition/Partition", "Math.min(covers, missedPoint(rewinds))", "covers"),
      engine(
          "partition/Partition",
          "missedPoint(rewinds); int earlier",
          "rewinds.getLast().point(); covers = Math.min(covers, point); int earlier")),

  NARROWED_ROWS_REMEMBERED_AS_SENT(
      engine("exchange/Outbox", "cause >= generation && !narrowed", "cause >= generation")),

  /** After a rewind all cover the same, although some have yet to be sent what they lost. */
  BEHIND_ONLY_WHILE_COVERING_LESS(
      engine(
          "port/Rewind",
          "List.copyOf(everRestored)",
          "everRestored.stream().filter(each -> covers.get(each) < leastOfOthers).toList()")),
  ROWS_PAST_A_SIDING_ARE_DROPPED(
      engine("pipeline/Chain", "depth = parkBefore - 1; park();", "depth = parkBefore - 1;")),

  BACKLOGS_ARE_NOT_CHECKPOINTED(engine("store/Backlog", "cutEnd = size;", "")),

  A_WORKER_WITH_A_BACKLOG_IS_IDLE(
      engine(
          "worker/Evaluation",
          "new Activity(pending() == 0,",
          "new Activity(agenda.pending() == 0,")),

  /** This one was made: it takes the fixpoint that links have reached to be the only one. */
  LINKS_STOP_AT_THE_SEAL(
      engine("partition/Partition", "if (linking.isEmpty()) {", "if (true) {"),
      engine("partition/Partition", "|| stores.get(store) instanceof LinkStore;", ";")),

  PARTS_ARE_NOT_SYNCED(edit("storage", "files/PartFiles", "disk.sync(name(part));", "")),

  SNAPSHOT_IGNORES_ITS_PREDECESSOR(
      engine(
          "sealing/Sealer",
          "for (TableFile file : previous)",
          "for (TableFile file : List.<TableFile>of())")),

  COUNTED_RELATION_LISTED_AS_AN_OUTPUT(
      control("query/Statuses", "detailed || isOutput(submission, output.relation())", "true")),

  SNAPSHOT_GOES_WITH_ITS_HOLDERS(
      control(
          "query/Losses",
          "state.all(Shown.class).forEach(shown -> shown.tables().values().forEach(lost::remove));",
          "")),

  PILE_FORGETS_THAT_ROWS_MOVED(engine("store/UnsavedSuffix", "start = Math.min(start, from);", "")),

  CUT_ENDS_AMONG_MOVED_ROWS(engine("store/UnsavedSuffix", "cutEnd = to;", "")),

  NOTHING_IS_CHECKPOINTED(
      engine("checkpoint/Streamer", "return partition.covers() > saved &&", "return false &&")),

  NOTHING_IS_WRITTEN_BACK(edit("storage", "StorageAgent", "writeback.advance();", "")),

  LONG_FIRINGS_ARE_NOT_PARKED(engine("worker/Agenda", "isOverdue(current)", "false")),

  TESTED_COUNT_JOINS_AT_EVERY_RISE(
      edit("language", "planner/stage/Splitting", "split(testOnce(clause))", "split(clause)")),

  STAGE_GIVEN_UP_IS_NOT_REPORTED(
      control("query/Losses", "run.givenUp = run.givenUp.or(() -> Optional.of(givenUp));", "")),

  A_NEW_EPOCH_FORGIVES_ARREARS(
      engine("worker/Arrears", "if (facts > 0) {", "settle(); if (facts > 0) {")),

  A_WORKER_OVERLOOKS_AN_EVICTION(engine("worker/Assignment", "&& next.symbols == symbols", "")),

  NOBODY_HANGS_UP(control("Dispatcher", ".forEach(departed);", ".forEach(_ -> {});")),

  PIECES_ARE_REPEATED_BLINDLY(
      engine(
          "checkpoint/Streamer",
          "remind(unconfirmed.getLast().stream(), nowNanos);",
          "storedByFollower.keySet().forEach(to -> unconfirmed.forEach(each -> send(to, each)));")),

  EACH_REPEAT_TAKES_A_SNAPSHOT(control("query/Snapshots", "shown.sequence() > served", "false")),

  OLD_OWNER_IS_BACKUP_AT_ONCE(
      control("membership/Seating", "towards(aim, now.get(aim.partition()))", "aim")),

  HANDOVERS_WAIT_FOR_EACH_OTHER(control("membership/Seating", "handOver(ready);", "")),

  WALL_CLOCK_EXPIRES_SNAPSHOTS(control("query/Snapshots", "journal.guessedMillis()", "0")),

  NOTHING_NEW_PUSHES_SNAPSHOTS_OUT(
      control("query/Snapshots", "different.size() > MOST_SHOWN", "newer >= MOST_SHOWN")),

  UNHEARD_SNAPSHOTS_ARE_TAKEN_AGAIN(
      control("leader/OpenRequests", "snapshots.putLast(ticket, reply);", "")),

  FLUSHES_AS_IF_NODES_WERE_FEW(engine("worker/Evaluation", "manyLinks ? members / 2 : 1", "1"));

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
      case PILE_FORGETS_THAT_ROWS_MOVED, CUT_ENDS_AMONG_MOVED_ROWS -> Drill.RUNS_MERGE.seeded(n);
      case NOTHING_IS_CHECKPOINTED -> Drill.ONE_CRASH.seeded(n);
      case LONG_FIRINGS_ARE_NOT_PARKED, ROWS_PAST_A_SIDING_ARE_DROPPED ->
          Drill.LONG_FIRING.seeded(n);
      case NOTHING_IS_WRITTEN_BACK -> Drill.BLACKOUT.seeded(n);
      case TESTED_COUNT_JOINS_AT_EVERY_RISE -> Drill.RISING_COUNT.seeded(n);
      case STAGE_GIVEN_UP_IS_NOT_REPORTED -> Drill.STAGE_GIVEN_UP.seeded(n);
      case A_NEW_EPOCH_FORGIVES_ARREARS -> Drill.EPOCH_WHILE_REDOING.seeded(n);
      case A_WORKER_OVERLOOKS_AN_EVICTION -> Drill.BRIEF_EVICTION.seeded(n);
      case NOBODY_HANGS_UP -> Drill.POWER_RETURNS.seeded(n);
      case PIECES_ARE_REPEATED_BLINDLY -> Drill.SLOW_BACKUP.seeded(n);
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

  private static SourceEdit engine(String type, String sound, String flawed) {
    return edit("engine", type, sound, flawed);
  }

  private static SourceEdit control(String type, String sound, String flawed) {
    return edit("control", type, sound, flawed);
  }

  private static SourceEdit edit(String module, String type, String sound, String flawed) {
    String file = "%1$s/src/main/java/org/accrete/%1$s/%2$s.java".formatted(module, type);
    return new SourceEdit(file, sound, flawed);
  }
}
