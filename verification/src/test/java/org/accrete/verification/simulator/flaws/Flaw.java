package org.accrete.verification.simulator.flaws;

import java.util.List;
import org.accrete.verification.simulator.Setup;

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
          "int point = missedPoint(rewinds);",
          "int point = restored ? missedPoint(rewinds) : Generation.EVERYTHING; restored = false;"),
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
          "int point = missedPoint(rewinds);",
          "int point = rewinds.getLast().point(); covers = Math.min(covers, point);")),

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

  PARTS_ARE_NOT_SYNCED(
      new Edit(
          "storage/src/main/java/org/accrete/storage/files/PartFiles.java",
          "disk.sync(name(part));",
          "")),

  SNAPSHOT_IGNORES_ITS_PREDECESSOR(
      engine(
          "sealing/Sealer",
          "for (TableFile file : previous)",
          "for (TableFile file : List.<TableFile>of())")),

  COUNTED_RELATION_LISTED_AS_AN_OUTPUT(
      new Edit(
          "control/src/main/java/org/accrete/control/query/Statuses.java",
          "detailed || isOutput(submission, output.relation())",
          "true")),

  SNAPSHOT_GOES_WITH_ITS_HOLDERS(
      new Edit(
          "control/src/main/java/org/accrete/control/query/Losses.java",
          "state.all(Shown.class).forEach(shown -> shown.tables().values().forEach(lost::remove));",
          ""));

  // The lists are immutable.
  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Edit> edits;

  Flaw(Edit... edits) {
    this.edits = List.of(edits);
  }

  /** The n-th to try. Some flaws need a storm, a race or an ambush. */
  Setup setup(long n) {
    return switch (this) {
      case DRAINS_WHILE_A_SENDER_BUFFERS,
          PENDING_AGAIN_NOT_CHECKPOINTED,
          MISSED_REWINDS_FORGOTTEN,
 BEHIND_ONLY_WHILE_COVERING_LESS,
 NARROWED_ROWS_REMEMBERED_AS_SENT ->
          Setup.withFaults(4 * n);
      case ONE_WAVE_TO_TERMINATE, ONE_WAVE_TO_DRAIN -> Setup.withFaults(8 * n + 2);
      case BACKLOGS_ARE_NOT_CHECKPOINTED, A_WORKER_WITH_A_BACKLOG_IS_IDLE ->
          Setup.withFaults(28 * n + 24);
      case LINKS_STOP_AT_THE_SEAL -> Setup.ambush(n);
      default -> Setup.withFaults(n);
    };
  }

  List<Edit> edits() {
    return edits;
  }

  private static Edit engine(String type, String sound, String flawed) {
    return new Edit("engine/src/main/java/org/accrete/engine/" + type + ".java", sound, flawed);
  }
}
