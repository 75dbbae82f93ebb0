package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the tasks that cluster a load. */
final class PassFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "AN_INPUT_WITH_NO_HOLDER_IS_COMPLETE",
              drill("FAULTS_IN_A_PASS"),
              edit(
                  "RangePull",
                  "return completed == positions.length;",
                  "return Arrays.stream(assigned).allMatch(each -> each == null);")),
          new Flaw(
              "A_TASK_COUNTS_TWICE",
              test("PassesTest", "onlyTheFirstAttemptAtASliceCounts"),
              edit("TaskBoard", "task.equals(next(task.partition()))", "true")),
          new Flaw(
              "STRAYS_ARE_DROPPED",
              drill("FAULTS_IN_A_PASS_WITH_A_HUB"),
              edit("InputSurvey", "found.add(ranges.finishedIn(written));", "")),
          new Flaw(
              "STRAYS_ALSO_STAY_AT_HOME",
              drill("FAULTS_IN_A_PASS_WITH_A_HUB"),
              edit("RangeReply", "rows = withoutStrays(rows);", "")),
          new Flaw(
              "SLICES_LEAVE_OUT_A_REMAINDER",
              drill("FAULTS_AMONG_SLICES"),
              edit(
                  "RangeSource",
                  "(int) (length * (task.slice() + 1) / pass.slices()) - from",
                  "(int) (length / pass.slices())")),
          new Flaw(
              "A_MERGE_GOES_ON_WITHOUT_A_SLICE",
              drill("FAULTS_AMONG_SLICES"),
              edit("PartMaker", "files.size() < slices.size()", "false")),
          new Flaw(
              "A_LOST_PART_IS_NOT_MADE_AGAIN",
              drill("MADE_PART_LOST"),
              edit("PassManager", "if (!gone.isEmpty()) {", "if (false) {")),
          new Flaw(
              "DROPPED_SNAPSHOTS_STAY",
              drill("THREE_COPIES_THROUGH_A_DROP"),
              edit("RangeReply", "pass.inputs().get(input).filtered() ?", "false ?")));

  private PassFlaws() {}
}
