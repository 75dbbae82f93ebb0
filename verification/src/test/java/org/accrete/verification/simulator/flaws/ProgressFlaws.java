package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in waves, generations and termination. */
final class ProgressFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "IDLE_CHECK_WITHOUT_COUNTS",
              drill("RACING_WAVES"),
              edit(
                  "StageCoordinator",
                  "termination.observe(report.activity().idle(), report.activity().all())",
                  "termination.observe(report.activity().idle(),"
                      + " org.accrete.runtime.progress.termination.BatchCounts.ZERO)")),
          new Flaw(
              "ONE_WAVE_TO_TERMINATE",
              drill("RACING_WAVES"),
              edit(
                  "StageCoordinator",
                  "termination.observe(report.activity().idle(), report.activity().all())",
                  "report.activity().idle() && report.activity().all().balanced()")),
          // Harmless alone, since the engine drains one generation at a time; so that goes too.
          new Flaw(
              "EARLIER_GENERATIONS_NOT_COUNTED",
              drill("RACING_WAVES"),
              edit("GenerationClock", "!draining && nowNanos", "nowNanos"),
              edit(
                  "BatchCounter",
                  "void add(int generation) {",
                  "final java.util.Map<Integer, Long> each = new java.util.HashMap<>(); void"
                      + " add(int generation) { each.merge(generation, 1L, Long::sum);"),
              edit(
                  "BatchCounter",
                  "newest >= generation ? total - ofNewest : total",
                  "each.getOrDefault(generation - 1, 0L)")),
          new Flaw(
              "ONE_WAVE_TO_DRAIN",
              drill("RACING_WAVES"),
              edit("GenerationClock", "older.observe(true, counts)", "counts.balanced()")),
          new Flaw(
              "REWIND_NEEDS_DISCARDED_ROWS",
              drill("ONLY_CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS"),
              edit("StageCoordinator", "next.point() < counts.earliestRewind()", "false")),
          new Flaw(
              "SUSPENDED_STAGE_TAKEN_FOR_STUCK",
              transcript("suspended-through-a-crash"),
              edit("StageCoordinator", " || order.suspended()", "")),
          new Flaw(
              "A_LOST_BATCH_GOES_UNNOTICED",
              drill("VANISHED_BATCH"),
              edit("GenerationClock", "return stillNanos;", "return 0;")),
          new Flaw(
              "THE_QUOTA_IS_IGNORED",
              transcript("memory-quota"),
              edit("StageCoordinator", "workload.memoryBytes() <= order.quotaBytes()", "true")));

  private ProgressFlaws() {}
}
