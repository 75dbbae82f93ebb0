package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in tags, and in replacing and dropping snapshots. */
final class VersionFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "TAG_DOES_NOT_KEEP_ITS_TABLES",
              drill("TAGS_AMONG_CHANGES"),
              edit(
                  "CatalogueGc",
                  "tables.addAll(dataset.tables())",
                  "tables.addAll(dataset.isTag() ? List.of() : dataset.tables())")),
          new Flaw(
              "DROP_LEAVES_THE_LAST_HALO",
              drill("TAGS_AMONG_CHANGES"),
              edit(
                  "SnapshotColumn",
                  "(range.last() + 1L) * valuesPerSnapshot",
                  "range.last() * valuesPerSnapshot + 1")),
          new Flaw(
              "REPLACEMENT_UNDOES_AN_APPEND",
              drill("APPENDS_RACE_REPLACEMENTS"),
              edit("Removals", "target, stored.version(),", "target, 0,")),
          new Flaw(
              "DROP_COMMITS_BEFORE_THE_THIRD_COPY",
              drill("THREE_COPIES_THROUGH_A_DROP"),
              edit("LoadClustering", "&& lastCopies.areUnderWay(finalTables(load))", "&& false")),
          new Flaw(
              "TWO_VERSIONS_SHARE_THEIR_TOMBSTONES",
              drill("TAGS_AMONG_REFRESHES"),
              edit("StoredInputs", "= hasOtherVersion(source, relation)", "= false")),
          new Flaw(
              "COMPACTION_IGNORES_TAGS",
              drill("MANY_TAGS"),
              edit("RewriteManager", "tagEnds = tagEnds();", "tagEnds = Set.of();")),
          new Flaw(
              "TAG_TAKES_LATER_ROWS",
              drill("MANY_TAGS"),
              edit("RewriteManager", "same -> stillApplies(rewrite, same)", "same -> true")));

  private VersionFlaws() {}
}
