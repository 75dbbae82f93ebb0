package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the tasks of loads and of stages. */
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
                  "SurveyedInputs",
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
              "A_RUN_GOES_ON_IN_ANOTHER_EDITION",
              test("RangePullTest", "anotherEditionIsTakenFromItsStart"),
              edit("RangePull", "positions[piece.input()] = 0;", "")),
          new Flaw(
              "TWO_ATTEMPTS_AT_A_COUNT_ADD_UP",
              drill("TASKS_COUNTED_AFRESH"),
              edit("PartMaker", "if (pullsAfreshIfRepeated()) {", "if (false) {")),
          new Flaw(
              "TWO_ATTEMPTS_AT_A_SUM_ADD_UP",
              drill("TASKS_SUMMED_AFRESH"),
              edit("GroupAggregator", "if (cover.add(slice)) {", "if (true) {")),
          new Flaw(
              "A_LOST_RUN_PASSES_FOR_EMPTY",
              drill("TASKS_COUNTED_AFRESH"),
              edit("StageBoard", ".orElse(RunDirectory.AWAITED)", ".orElse(RunDirectory.EMPTY)")),
          new Flaw(
              "AN_EXCHANGE_IS_SKIPPED_BEFORE_IT_IS_FED",
              drill("TASKS_KILLED"),
              edit("StageBoard", "if (isFed(pass)) {", "if (true) {")),
          new Flaw(
              "A_SLICE_LEAVES_OUT_SOME_RUNS",
              drill("TASKS_MADE_IN_SLICES"),
              edit("PassOrder", "input % slices == task.slice()", "input % slices == 0")),
          new Flaw(
              "A_TASKS_ERRORS_ARE_DROPPED",
              drill("TASKS_THAT_MEET_AN_ERROR"),
              edit("StageTotals", "errors.addAll(summary.errors());", "")),
          new Flaw(
              "DROPPED_SNAPSHOTS_STAY",
              drill("THREE_COPIES_THROUGH_A_DROP"),
              edit("RangeReply", "pass.inputs().get(input).filtered() ?", "false ?")));

  private PassFlaws() {}
}
