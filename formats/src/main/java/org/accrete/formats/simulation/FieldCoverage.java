package org.accrete.formats.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;

/**
 * Sees that a data set has each field for all the snapshots in which its table has rows. The first
 * snapshots of a run have no groups or stars, and so none of their fields.
 *
 * @param sources those of each snapshot that is added
 */
record FieldCoverage(SimulationRecord added, List<? extends List<? extends RowSource>> sources) {
  /**
   * Fails if a snapshot lacks a field that others have, or if a first load names one that none has.
   *
   * @param leftOut the relations that the load does not store
   */
  void check(Optional<Map<String, Long>> stored, Set<RelationSchema> leftOut) {
    List<FieldPattern> patterns = added.fields().stream().map(FieldPattern::parse).toList();
    Set<String> relations = new TreeSet<>(stored.orElse(Map.of()).keySet());
    relations.addAll(
        namesOf(
            sources.stream()
                .flatMap(List::stream)
                .filter(source -> !leftOut.contains(source.schema()))));
    relations.removeIf(relation -> patterns.stream().noneMatch(each -> each.chooses(relation)));
    for (int index = 0; index < sources.size(); index++) {
      Set<String> given = namesOf(sources.get(index).stream());
      for (String relation : relations) {
        if (!given.contains(relation) && hasRows(FieldPattern.tableOf(relation), index)) {
          throw new InputError(
              "snapshot " + added.snapshots().get(index).number(),
              "its files lack " + relation + ", which other snapshots have",
              stored.isPresent()
                  ? "Copy the snapshot with that field, or drop the relation from the data set."
                  : "Leave out the snapshot with --snapshots, or the field from --fields.");
        }
      }
    }
    if (stored.isEmpty()) {
      patterns.stream()
          .filter(pattern -> relations.stream().noneMatch(pattern::chooses))
          .forEach(this::requireYetToCome);
    }
  }

  /** Whether this is a field of a table that has no rows in the snapshots that a data set has. */
  boolean beginsNow(RelationSchema relation, SimulationRecord recorded, Map<String, Long> stored) {
    String table = FieldPattern.tableOf(relation.relation());
    return table.equals(FieldPattern.GROUPS)
        ? stored.getOrDefault(SimulationRelations.GROUP.relation(), -1L) == 0
        : !table.isEmpty()
            && recorded.snapshots().stream().noneMatch(snapshot -> hasRows(table, snapshot));
  }

  private void requireYetToCome(FieldPattern pattern) {
    List<String> loaded = pattern.tables().stream().filter(added::loads).toList();
    if (loaded.isEmpty()
        || loaded.stream()
            .anyMatch(table ->
                IntStream.range(0, sources.size()).anyMatch(index -> hasRows(table, index)))) {
      throw new InputError(
          "--fields",
          "no numeric field of the chosen haloes and particles matches " + pattern,
          "accrete inspect FILE lists the fields of a snapshot or a catalogue.");
    }
  }

  private boolean hasRows(String table, int index) {
    return table.equals(FieldPattern.GROUPS)
        ? sources.get(index).stream()
            .anyMatch(
                source -> source.schema().equals(SimulationRelations.GROUP) && source.splits() > 0)
        : hasRows(table, added.snapshots().get(index));
  }

  private boolean hasRows(String table, SnapshotHeader snapshot) {
    return added.rowsOf(table, snapshot) > 0;
  }

  private static Set<String> namesOf(Stream<? extends RowSource> sources) {
    return sources.map(source -> source.schema().relation()).collect(Collectors.toSet());
  }
}
