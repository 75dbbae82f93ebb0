package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the leader's handling of queries. */
final class QueryControlFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "COUNTED_RELATION_LISTED_AS_AN_OUTPUT",
              drill("LISTING"),
              edit(
                  "StatusReporter", "detailed || isOutput(submission, output.relation())", "true")),
          new Flaw(
              "SNAPSHOT_GOES_WITH_ITS_HOLDERS",
              drill("SNAPSHOT_WITHOUT_HOLDERS"),
              edit(
                  "LostTableHandler",
                  "state.all(PublishedSnapshot.class).forEach(published ->"
                      + " published.tables().values().forEach(lost::remove));",
                  "")),
          new Flaw(
              "INPUTS_OF_UNCOPIED_TABLES_ARE_DELETED",
              drill("REBUILD_FROM_TABLES_THAT_WERE_LET_GO"),
              edit("CatalogueGc", "keepInputsOfUncopied(wanted);", "")),
          new Flaw(
              "A_TABLE_IS_DELETED_UNDER_ITS_REBUILD",
              test("UncopiedTablesTest", "aTableThatTheQueryLetsGoStaysUntilItsRebuildEnds"),
              edit("CatalogueGc", "wanted.add(part.table())", "{}")),
          new Flaw(
              "COSTLY_TABLES_GO_UNCOPIED",
              drill("COSTLY_INDEX_IS_COPIED"),
              edit(
                  "CopyPolicy", "MOST_EXPOSED_MILLIS = 10_000", "MOST_EXPOSED_MILLIS = 2_000_000")),
          new Flaw(
              "A_REBUILD_SENDS_EVERY_ROW",
              drill("HOST_OF_AN_UNCOPIED_INDEX_DESTROYED"),
              edit("EpochEvaluation", "!assignment.order.lostParts().isEmpty()", "false")),
          new Flaw(
              "REBUILT_ROWS_KEEP_THEIR_ORDER_OF_ARRIVAL",
              test(
                  "PartBuilderTest",
                  "anIntermediateTableHasTheSameBytesWhateverOrderItsRowsCameIn"),
              edit("PartBuilder", "&& seal.role() instanceof Seal.Visible", "")),
          new Flaw(
              "REBUILT_ROWS_OF_A_SCANNED_TABLE_KEEP_THEIR_ORDER_OF_ARRIVAL",
              drill("REBUILD_FROM_TABLES_THAT_WERE_LET_GO"),
              edit(
                  "PartBuilder",
                  "if (distinct && mayBeUnordered(seal)) {",
                  "if (distinct && (mayBeUnordered(seal) || store.name().equals(\"back\"))) {")),
          new Flaw(
              "A_NEW_LEADER_REVIEWS_AT_ONCE",
              test("EstimateReviewTest", "aNewLeaderAsksOnlyWhenTheLastOneWouldHave"),
              edit("EstimateReview", "inherited = true;", "")),
          new Flaw(
              "A_LOST_NODE_MAKES_MEMORY_SHORT",
              test("SharingTest", "theLossOfANodeMakesNoQueryYield"),
              edit("SpaceManager", "all > space.fullMemoryBytes()", "all > space.memoryBytes()")),
          new Flaw(
              "CHECKPOINTS_ARE_NOT_SOUGHT",
              drill("BOTH_OF_TWO_HOLDERS_RESTARTED"),
              edit(
                  "StageDecisionHandler",
                  "!membership.seeksCheckpoints(stage, staleCovers)",
                  "true")),
          new Flaw(
              "STAGE_GIVEN_UP_IS_NOT_REPORTED",
              drill("STAGE_GIVEN_UP"),
              edit(
                  "LostTableHandler",
                  "run.abandonedStage = run.abandonedStage.or(() -> Optional.of(abandoned));",
                  "")),
          new Flaw(
              "EACH_REPEAT_TAKES_A_SNAPSHOT",
              drill("SNAPSHOT_ASKED_AT_ONCE"),
              edit("SnapshotManager", "published.sequence() > served", "false")),
          // The search for checkpoints makes up for it if the node returns, so that goes too.
          new Flaw(
              "OLD_OWNER_IS_BACKUP_AT_ONCE",
              drill("CRASH_AFTER_HANDOVER"),
              edit(
                  "StageDecisionHandler",
                  "!membership.seeksCheckpoints(stage, staleCovers)",
                  "true"),
              edit(
                  "HandoverScheduler", "towards(aim, now.get(aim.partition()), lastStage)", "aim")),
          new Flaw(
              "NOTHING_NEW_PUSHES_SNAPSHOTS_OUT",
              drill("SNAPSHOT_OF_NOTHING_NEW"),
              edit("SnapshotManager", "different.size() > MOST_SHOWN", "newer >= MOST_SHOWN")));

  private QueryControlFlaws() {}
}
