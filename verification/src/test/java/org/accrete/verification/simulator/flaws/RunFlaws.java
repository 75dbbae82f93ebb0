package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in writing, reading and mending runs. */
final class RunFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "A_JOIN_REPEATS_THE_ROWS_OF_TWO_RUNS",
              test("RunListTest", "eachKeyGivesItsDistinctRowsTogetherEvenIfTheJoinIsResumed"),
              edit("Matches", "return kept < count;", "return false;")),
          new Flaw(
              "A_CURSOR_REPEATS_THE_ROWS_OF_TWO_RUNS",
              test("RunListTest", "aCursorDropsRepeatsOfWholeRowsThoughItReadsOnlySomeColumns"),
              edit("RepeatFilter", "mayRepeat(run) ? new Filtered(run, all) : all", "all")),
          new Flaw(
              "SYMBOLS_ARE_ORDERED_BY_ONE_NODES_IDS",
              test("RunMergerTest", "mergingRunsOnAnotherNodeGivesTheBytesOfSortingAllTheirRows"),
              edit("RowOrder", "return levels[level].byText;", "return false;")),
          new Flaw(
              "A_LINE_OF_ANOTHER_FILE_PASSES",
              test("DamagedRunTest", "anotherFilesValidLinesDoNotPass"),
              edit("Lines", "(salt + (int) line)", "(int) line")),
          new Flaw(
              "A_WRONG_GUESS_MENDS_A_LINE",
              test(
                  "BlockMenderTest", "damageThatIsOneBitFromAnotherSoundLineIsNotTakenForThatLine"),
              edit("BlockMender", ".filter(Footer::isOfRun)", ".filter(_ -> false)")),
          new Flaw(
              "A_SKIPPED_BLOCK_HIDES_AN_ERROR",
              test("TableScanTest", "aFilterSkipsNothingIfAnEarlierStepCouldFail"),
              edit("ScanBounds", "break;", "continue;")));

  private RunFlaws() {}
}
