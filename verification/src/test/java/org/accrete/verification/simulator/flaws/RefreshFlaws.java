package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in refreshing saved relations. */
final class RefreshFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "REFRESH_READS_LATER_APPENDS",
              drill("APPENDS_DURING_REFRESHES"),
              edit(
                  "RefreshResults",
                  "changing.applied(snapshot.getFirst(), changes, version)",
                  "changing.applied(datasets.named(refresh.dataset()), changes, version)")),
          new Flaw(
              "REFRESH_DOES_NOT_PIN_ITS_RESULTS",
              drill("FAULTS_IN_REFRESHES"),
              edit("CatalogueGc", "tables.addAll(refresh.tables())", "{}")),
          new Flaw(
              "QUERY_IGNORES_TOMBSTONES",
              drill("MANY_REFRESHES"),
              edit("StoredInputs", "!relation.removed().isEmpty()", "false")),
          new Flaw(
              "COMPACTION_CROSSES_A_BASELINE",
              drill("MANY_REFRESHES"),
              edit("SegmentBoundaries", "MOST_EACH = 8", "MOST_EACH = 0")),
          new Flaw(
              "CONVERSION_REVIVES_ROWS",
              drill("TOMBSTONES_IN_A_CONVERSION"),
              edit("ClusteringPlanner", "!removed.isEmpty()", "false")));

  private RefreshFlaws() {}
}
