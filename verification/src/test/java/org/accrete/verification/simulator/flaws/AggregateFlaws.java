package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in aggregating a scan slice by slice. */
final class AggregateFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "NESTED_SLICES_BOTH_COUNT",
              drill("SLICES_CUT_AFRESH"),
              edit("Slice", "start < coveredUpTo", "false")),
          new Flaw(
              "AN_EARLIER_KEY_PASSES_FOR_NEW",
              test("PartialAggregatesTest", "aRowCountsOnceWhicheverRulesDeriveIt"),
              edit("GroupTotals", "rise <= 0", "rise == 0")),
          new Flaw(
              "A_UNITED_PARTITION_COUNTS_AGAIN",
              drill("UNITED_PARTITIONS_PART"),
              edit("Slice", "unitedIn[partition] = group;", "")),
          new Flaw(
              "PARTITIONS_ARE_UNITED_AFTER_A_FAULT",
              drill("UNITED_PARTITIONS_PART"),
              edit("SliceAggregator", "rewinds.size() == 1", "true")),
          new Flaw(
              "A_LONGER_SLICE_GOES_ONLY_TO_THE_RESTORED",
              test(
                  "SlicePositionsTest", "aSliceThatReachesBeyondWhatTheSurvivorsHaveIsForEveryone"),
              edit("SlicePositions", "== count &&", "> 0 &&")),
          new Flaw(
              "A_SLICE_OUTLASTS_A_DEEPER_REWIND",
              drill("SLICES_GIVEN_UP"),
              edit(
                  "CompleteSlice",
                  "firstPending() == extent.start()",
                  "firstPending() <= extent.start()")),
          new Flaw(
              "A_FILTERED_SLICE_OUTLASTS_ITS_EPOCH",
              drill("SLICES_GIVEN_UP"),
              edit("SliceAggregator", "slice != null && slice.onlyForRestored", "false")),
          new Flaw(
              "A_HALF_SENT_SLICE_IS_NOT_SENT_AGAIN",
              drill("UNITED_PARTITIONS_PART"),
              edit("SliceAggregator", "kept.forEach(each -> each.undergo(rewind));", "")),
          new Flaw(
              "A_FILTERED_SLICE_IS_KEPT",
              drill("SLICES_GIVEN_UP"),
              edit("CompleteSlice", "return !onlyForRestored;", "return true;")),
          new Flaw(
              "COUNTS_IN_TRANSIT_GO_ONLY_TO_THE_RESTORED",
              drill("SLICES_CUT_AFRESH"),
              edit("CompleteSlice", "rewind.ahead()", "Integer.MAX_VALUE")),
          new Flaw(
              "SURVIVORS_PASS_FOR_FINISHED",
              drill("SLICES_CUT_AFRESH"),
              edit("SliceAggregator", "== Generation.EVERYTHING", "> Rewind.NOTHING")),
          new Flaw(
              "NO_SENT_SLICE_IS_KEPT",
              drill("SENT_SLICES_ARE_KEPT"),
              edit("SliceAggregator", "room.isFarOverShare()", "true")),
          new Flaw(
              "A_WINDOW_ENDS_WITHIN_A_KEY",
              drill("UNITED_PARTITIONS_PART"),
              edit("ScanWindow", "groups -= cursor != null && groups > 1 ? 1 : 0;", "")),
          new Flaw(
              "A_HUB_STAYS_IN_ITS_SLICE",
              drill("CRASH_IN_THE_SLICE_OF_A_HUB"),
              edit("SliceAggregator", "watchForHub(current);", "")),
          new Flaw(
              "A_SLICE_GROWS_WITHOUT_LIMIT",
              drill("HOST_LOST_AMONG_SLICES"),
              edit("SliceAggregator", "&& hasRoom(current, more)", "")));

  private AggregateFlaws() {}
}
