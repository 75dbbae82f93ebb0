package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in appends, compaction and conversion. */
final class RewriteFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "SEGMENTS_ARE_REPLACED_BEFORE_THE_THIRD_COPY",
              drill("FAULT_IN_A_COMPACTION"),
              edit(
                  "RewriteManager",
                  "result.filter(this::hasEveryCopy).isPresent()",
                  "result.isPresent()")),
          new Flaw(
              "MERGE_ENDS_BEFORE_ITS_LAST_PARTITION",
              drill("FAULT_IN_A_COMPACTION"),
              edit("MergingTable", "return awaited.isEmpty();", "return awaitsOne();")),
          new Flaw(
              "MERGE_KEEPS_REPEATED_ROWS",
              drill("FAULT_IN_A_COMPACTION"),
              edit("Compactor", "RowMerge.SET", "RowMerge.ALL")),
          new Flaw(
              "REWRITE_CHANGES_THE_VERSION",
              drill("FAULT_IN_A_CONVERSION"),
              edit(
                  "RewriteManager",
                  "each.in(",
                  "each.grownBy(0, workingState.issueVersion()).in(")),
          new Flaw(
              "QUERY_DOES_NOT_PIN_ITS_SEGMENTS",
              drill("CRASH_AFTER_A_COMPACTION"),
              edit("CatalogueGc", "tables.addAll(submission.storedTables())", "{}")),
          new Flaw(
              "INDEX_MISSES_AN_APPEND",
              drill("INDEX_FOLLOWS_APPENDS"),
              edit(
                  "Pieces",
                  "Map.of(span.relation(), span.lastVersion())",
                  "Map.of(span.relation(), span.lastVersion() / 2)")));

  private RewriteFlaws() {}
}
