package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;

/**
 * The fields that a user asks for in one load. They are read from the new snapshots, and from each
 * chosen one that the data set has without them.
 *
 * @param stored the relations that the simulation has given the data set
 */
record FieldChoice(List<String> asked, Optional<SimulationRecord> recorded, Set<String> stored) {
  /** The loaded snapshots that may have something to add, as far as the folder has their files. */
  List<SnapshotFiles> toFill(Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    Map<Integer, List<String>> held = held(selection);
    boolean mayFindOthers =
        patterns().anyMatch(pattern -> mayChooseOthers(pattern, selection.snapshots()))
            || recorded.stream()
                .flatMap(run -> run.droppedFields().stream())
                .anyMatch(each -> FieldPattern.anyGives(asked, each));
    int chosen = storedAndAsked().size();
    held.values().removeIf(has -> !mayFindOthers && has.size() == chosen);
    return find(folder, selection, held, permit, true);
  }

  /**
   * The other loaded snapshots whose chunks are all there, if a wildcard is asked for. It may have
   * been matched only in some snapshots so far, and nothing records in which.
   */
  List<SnapshotFiles> toSearch(
      Path folder, SnapshotSelection selection, List<SnapshotFiles> filled, Consumer<Path> permit) {
    if (patterns().allMatch(FieldPattern::isExact)) {
      return List.of();
    }
    Map<Integer, List<String>> held = held(selection);
    filled.forEach(files -> held.remove(files.number()));
    return find(folder, selection, held, permit, false);
  }

  private List<String> storedAndAsked() {
    return stored.stream().filter(each -> FieldPattern.anyGives(asked, each)).sorted().toList();
  }

  /** By chosen snapshot, the fields that are asked for and that the data set has from it. */
  private Map<Integer, List<String>> held(SnapshotSelection selection) {
    Map<Integer, List<String>> held = new HashMap<>();
    if (asked.isEmpty() || recorded.isEmpty()) {
      return held;
    }
    List<String> fields = storedAndAsked();
    Map<String, SnapshotList> lacking =
        fields.stream().collect(Collectors.toMap(field -> field, recorded.get()::lacking));
    for (int number : recorded.get().numbers()) {
      if (selection.spans(number)) {
        held.put(
            number,
            fields.stream()
                .filter(field -> !Objects.requireNonNull(lacking.get(field)).contains(number))
                .toList());
      }
    }
    return held;
  }

  private List<SnapshotFiles> find(
      Path folder,
      SnapshotSelection selection,
      Map<Integer, List<String>> held,
      Consumer<Path> permit,
      boolean mustBeWhole) {
    if (held.isEmpty()) {
      return List.of();
    }
    SimulationRecord run = recorded.orElseThrow();
    boolean needsParticles =
        patterns()
            .flatMap(pattern -> pattern.tables().stream())
            .anyMatch(table -> table.startsWith(FieldPattern.PARTICLES) && run.loads(table));
    boolean lacksCatalogues = run.code().equals("SWIFT") && !run.loads(FieldPattern.GROUPS);
    var parts =
        new SnapshotSelection(selection.snapshots(), Set.of(), run.types(), asked, !needsParticles);
    List<SnapshotFiles> found =
        SimulationFolder.findParts(folder, parts, held, permit, mustBeWhole);
    return lacksCatalogues
        ? found.stream().flatMap(files -> files.withoutCatalogue().stream()).toList()
        : found;
  }

  /**
   * Fails if a new pattern chooses nothing, unless its haloes or particles have yet to form.
   *
   * @param run the data set's record after the load
   * @param given the relations that the files gave
   */
  void requireMatches(SimulationRecord run, SnapshotList chosen, Set<String> given) {
    List<SnapshotHeader> snapshots =
        run.snapshots().stream().filter(each -> chosen.contains(each.number())).toList();
    for (FieldPattern pattern : patterns().toList()) {
      List<String> tables = pattern.tables().stream().filter(run::loads).toList();
      boolean isYetToCome =
          !tables.isEmpty()
              && tables.stream()
                  .allMatch(table -> snapshots.stream().allMatch(each -> each.hasNoRowsOf(table)));
      if (!isYetToCome
          && !isRecorded(pattern)
          && Stream.concat(given.stream(), stored.stream()).noneMatch(pattern::chooses)) {
        throw new InputError(
            "--fields",
            "no numeric field of the chosen haloes and particles matches " + pattern,
            run.cataloguesOnly() && tables.isEmpty()
                ? "Only catalogues are loaded, so name a field of their haloes."
                : "accrete inspect FILE lists the fields of a snapshot or a catalogue.");
      }
    }
  }

  /** Fails if the snapshots of one load disagree about a field's columns. */
  static void requireOneShape(List<RelationSchema> given) {
    Map<String, RelationSchema> first = new HashMap<>();
    for (RelationSchema schema : given) {
      if (!first.computeIfAbsent(schema.relation(), _ -> schema).equals(schema)) {
        throw new InputError(
            "the field " + schema.relation(),
            "the snapshots differ in the type or the number of its values",
            "Leave the field out, or choose snapshots that agree with --snapshots.");
      }
    }
  }

  /** Whether the data set has yet to record one of the patterns. */
  boolean isNew() {
    return !patterns().allMatch(this::isRecorded);
  }

  /** A recorded wildcard may have been matched only in other snapshots than those now named. */
  private boolean mayChooseOthers(FieldPattern pattern, SnapshotList chosen) {
    return stored.stream().noneMatch(pattern::chooses)
        || !isRecorded(pattern)
        || (!pattern.isExact() && !chosen.equals(SnapshotList.ALL));
  }

  private boolean isRecorded(FieldPattern pattern) {
    return recorded.filter(run -> run.fields().contains(pattern.toString())).isPresent();
  }

  private Stream<FieldPattern> patterns() {
    return asked.stream().map(FieldPattern::parse);
  }
}
