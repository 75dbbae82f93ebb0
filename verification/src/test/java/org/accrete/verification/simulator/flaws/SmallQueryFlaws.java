package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in planning, evaluating and storing small queries. */
final class SmallQueryFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "PROBE_BEFORE_THE_ROWS_HAVE_COME",
              drill("SMALL_QUERIES_LOSE_FRAMES"),
              edit(
                  "FetchedKeys",
                  "arrived.get(batch.keys[row])",
                  "batch.keys[row] < arrived.length()")),
          new Flaw(
              "NEXT_LEVEL_WHILE_ROWS_WAIT",
              drill("SMALL_QUERIES_LOSE_FRAMES"),
              edit("FusedEvaluation", "level == lastLevel || isWaiting()", "level == lastLevel")),
          new Flaw(
              "DAMAGED_COPY_HAS_NO_ROWS",
              drill("SMALL_QUERIES_MEET_ROT"),
              edit(
                  "RowFetcher",
                  "fresh.addAll(request.needs);",
                  "requireNonNull(target.keys).arrived(request.keys());")),
          new Flaw(
              "SMALL_QUERY_IGNORES_ERRORS",
              drill("SMALL_QUERY_LEFT_TO_STAGES"),
              edit("FusedPartition", "throw GivenUp.because(\"an operation has failed\");", "")),
          new Flaw(
              "SMALL_QUERY_IGNORES_CHECKS",
              drill("SMALL_QUERY_LEFT_TO_STAGES"),
              edit("FusedPartition", "plan.checks().forEach(checks::set);", "")),
          new Flaw(
              "PLAN_OUTLIVES_AN_APPEND",
              drill("SMALL_QUERY_AFTER_CHANGES"),
              edit("SmallQuery", "run.submission.stored()", "java.util.Map.of()")),
          new Flaw(
              "PLAN_OUTLIVES_ITS_INDEXES",
              drill("SMALL_QUERY_AFTER_CHANGES"),
              edit(
                  "FusedPlanCache",
                  "state.all(CachedIndex.class).stream().map(CachedIndex::table).toList()",
                  "List.of()")),
          new Flaw(
              "ANSWER_TABLE_IS_NOT_OPEN",
              drill("SMALL_ANSWERS_OUTLIVE_A_HOLDER"),
              edit("Catalogue", "open.add(answers.table())", "{}")),
          new Flaw(
              "ANSWER_SYNCED_IN_AN_EARLIER_EPOCH",
              test("SmallQueriesTest", "aFileOfAnEarlierEpochIsWrittenAgain"),
              edit("AnswerWriter", "return epoch == state.epoch().number() &&", "return")),
          new Flaw(
              "ANSWER_TABLE_USED_BEFORE_ITS_COMMIT",
              test("SmallQueriesTest", "noFileHasAnIdThatIsNotCommitted"),
              edit("AnswerWriter", "table != null && table.isCommitted", "table != null")));

  private SmallQueryFlaws() {}
}
