package org.accrete.formats.simulation;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.RunSource;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.simulation.Tracers;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what a load says of its simulation, from the new snapshots' files and from those of the
 * snapshots that the data set has already. The leader has the last word, when the load commits.
 *
 * @param selection with the recorded fields, and those that are asked for
 * @param asked the patterns that the user gave
 * @param recorded the data set's record, if it has one and that is known
 * @param scaleFactors those of its snapshots, if it has no record
 * @param isSameRun whether the user says that the new snapshots are of the recorded run
 */
public record SimulationSurvey(
    Path folder,
    SnapshotSelection selection,
    List<String> asked,
    Optional<SimulationRecord> recorded,
    Map<Integer, Double> scaleFactors,
    boolean isSameRun) {

  /** A survey from a request, in which whatever is left out is unknown or selects everything. */
  public static SimulationSurvey of(
      Path folder,
      SnapshotList snapshots,
      @Nullable List<Integer> types,
      @Nullable List<String> fields,
      @Nullable List<Integer> skipped,
      @Nullable SimulationRecord recorded,
      @Nullable Map<Integer, Double> scaleFactors) {
    List<String> patterns = FieldPattern.canonical(requireNonNullElse(fields, List.of()));
    return new SimulationSurvey(
        folder,
        new SnapshotSelection(
            snapshots,
            Set.copyOf(requireNonNullElse(skipped, List.of())),
            requireNonNullElse(types, List.of()),
            FieldPattern.canonical(
                Stream.concat(
                        patterns.stream(),
                        Stream.ofNullable(recorded).flatMap(run -> run.fields().stream()))
                    .distinct()
                    .toList()),
            recorded != null && recorded.cataloguesOnly()),
        patterns,
        Optional.ofNullable(recorded),
        requireNonNullElse(scaleFactors, Map.of()),
        false);
  }

  /** The same, with the user's word that the snapshots are of the recorded run, if it is given. */
  public SimulationSurvey statingSameRun(@Nullable Boolean stated) {
    return new SimulationSurvey(
        folder, selection, asked, recorded, scaleFactors, Boolean.TRUE.equals(stated));
  }

  /** The same, without the folder's particles if the user says so. */
  public SimulationSurvey readingOnlyCatalogues(@Nullable Boolean stated) {
    var narrowed =
        new SnapshotSelection(
            selection.snapshots(),
            selection.skipped(),
            selection.types(),
            selection.fields(),
            selection.cataloguesOnly() || Boolean.TRUE.equals(stated));
    return new SimulationSurvey(folder, narrowed, asked, recorded, scaleFactors, isSameRun);
  }

  /** What a load brings if it only gives a data set its record. */
  public static final RowSource NO_SNAPSHOTS = new SplitRows(SimulationRelations.SCALE, List.of());

  /** A load's relations, and what it says of them. */
  public record Rows(List<RowSource> sources, SimulationLoad simulation) {}

  /**
   * What a load says of its rows.
   *
   * @param leftOut the relations of its files that it does not store
   */
  public record Outcome(SimulationLoad load, Set<RelationSchema> leftOut) {}

  /**
   * Opens the files for reading on this machine. Empty if there is nothing to load.
   *
   * @param stored the data set's relations and their numbers of rows, if it has other snapshots
   */
  public Optional<Rows> open(Optional<Map<String, Long>> stored) {
    List<SnapshotFiles> read =
        withLoaded(
            SimulationFolder.find(folder, selection, _ -> {}),
            stored,
            FileOpener.ANY_FILE,
            _ -> {},
            _ -> {});
    List<Path> files = read.stream().flatMap(each -> each.paths().stream()).toList();
    InputVersions versions = new InputVersions(files, FileOpener.ANY_FILE);
    List<SimulationRecord> described =
        read.parallelStream().map(each -> each.describe(versions)).toList();
    List<List<SplitRows>> relations =
        read.stream().map(each -> versions.call(each::relations)).toList();
    return outcome(read, described, relations, stored, FileOpener.ANY_FILE, _ -> {})
        .map(outcome -> {
          List<RowSource> sources = SnapshotFiles.join(relations, versions, outcome.leftOut());
          return new Rows(sources.isEmpty() ? List.of(NO_SNAPSHOTS) : sources, outcome.load());
        });
  }

  /**
   * All that a load reads: the new snapshots, and then the loaded ones that may gain fields.
   *
   * @param permitSearch stands for {@code permit} where a snapshot is only searched for further
   *     fields, and throws an {@link InputError} to keep its files unread
   */
  public List<SnapshotFiles> withLoaded(
      List<SnapshotFiles> added,
      Optional<Map<String, Long>> stored,
      FileOpener opener,
      Consumer<Path> permit,
      Consumer<Path> permitSearch) {
    FieldChoice choice = choice(stored);
    List<SnapshotFiles> filled = new ArrayList<>(choice.toFill(folder, selection, permit));
    filled.addAll(
        choice.toSearch(folder, selection, filled, permitSearch).parallelStream()
            .filter(files ->
                ifReadable(files, opener, permitSearch, files::sources)
                    .filter(further -> !further.isEmpty())
                    .isPresent())
            .toList());
    filled.sort(Comparator.comparingInt(SnapshotFiles::number));
    return Stream.concat(added.stream(), filled.stream()).toList();
  }

  /**
   * Empty if no snapshot or field is new, unless the load states the types of a data set with no
   * record.
   *
   * @param read what {@link #withLoaded} gave
   * @param described the description of each of those
   * @param sources the relations of each
   * @param stored the data set's relations and their numbers of rows, if it has other snapshots
   * @param permit is shown each skipped snapshot's files, and throws an {@link InputError} to keep
   *     them unread
   * @throws InputError if the snapshots are not all of one run
   */
  public Optional<Outcome> outcome(
      List<SnapshotFiles> read,
      List<SimulationRecord> described,
      List<? extends List<? extends RowSource>> sources,
      Optional<Map<String, Long>> stored,
      FileOpener opener,
      Consumer<Path> permit) {
    int added = (int) read.stream().filter(each -> each.held().isEmpty()).count();
    Optional<SimulationLoad> ofSnapshots =
        load(read.subList(0, added), described.subList(0, added), opener, permit);
    if (ofSnapshots.isEmpty()) {
      return Optional.empty();
    }
    List<SimulationRecord> parts = described.subList(added, read.size());
    recorded.ifPresent(run -> parts.forEach(run::requireOwn));
    List<SnapshotHeader> filled =
        parts.stream().flatMap(each -> each.snapshots().stream()).toList();
    Map<Integer, Set<String>> given = new HashMap<>();
    for (int index = 0; index < read.size(); index++) {
      given.put(
          read.get(index).number(),
          sources.get(index).stream()
              .map(each -> each.schema().relation())
              .collect(Collectors.toSet()));
    }
    SimulationLoad load = withFields(ofSnapshots.get(), filled, given);
    SimulationRecord after = recorded.map(load::extend).orElse(load.added());
    if (!filled.isEmpty() && !isSameRun) {
      RunSource source =
          new InputVersions(List.of(), opener)
              .call(() -> SameRunCheck.sourceOf(folder, read.getLast()));
      SameRunCheck.runOnLoaded(recorded.orElseThrow(), filled, source);
    }
    Set<RelationSchema> leftOut =
        PartialRelations.of(
            read.subList(0, added), sources.subList(0, added), stored, after.subhaloes());
    List<RelationSchema> schemas =
        sources.stream().flatMap(List::stream).map(RowSource::schema).toList();
    recorded.ifPresent(run ->
        schemas.stream()
            .filter(each -> load.leavesOut(each.relation(), run))
            .forEach(leftOut::add));
    FieldChoice.requireOneShape(schemas.stream().filter(each -> !leftOut.contains(each)).toList());
    FieldChoice choice = choice(stored);
    choice.requireMatches(
        after,
        selection.snapshots(),
        schemas.stream().map(RelationSchema::relation).collect(Collectors.toSet()));
    boolean statesTypes = !scaleFactors.isEmpty() && !selection.types().isEmpty();
    return Optional.of(new Outcome(load, leftOut))
        .filter(_ ->
            !leftOut.containsAll(schemas)
                || statesTypes
                || (recorded.isPresent() && choice.isNew()));
  }

  private FieldChoice choice(Optional<Map<String, Long>> stored) {
    return new FieldChoice(asked, recorded, stored.orElse(Map.of()).keySet());
  }

  /** The load, saying which fields each snapshot gave. */
  private SimulationLoad withFields(
      SimulationLoad load, List<SnapshotHeader> filled, Map<Integer, Set<String>> given) {
    List<SnapshotHeader> added = load.added().snapshots();
    SimulationRecord run =
        load.added()
            .dropping(recorded.map(SimulationRecord::droppedFields).orElse(List.of()))
            .with(Stream.concat(added.stream(), filled.stream()).toList())
            .lacking(
                given.values().stream()
                    .flatMap(Set::stream)
                    .filter(FieldPattern::isField)
                    .distinct()
                    .toList(),
                field ->
                    snapshot -> !given.getOrDefault(snapshot.number(), Set.of()).contains(field));
    return new SimulationLoad(run.with(added), load.skipped(), filled, asked);
  }

  /** What the load says of whole snapshots. Empty if nothing is known of the run. */
  private Optional<SimulationLoad> load(
      List<SnapshotFiles> snapshots,
      List<SimulationRecord> added,
      FileOpener opener,
      Consumer<Path> permit) {
    List<SimulationRecord> skipped =
        SimulationFolder.findSkipped(folder, selection, permit).parallelStream()
            .flatMap(files -> ifReadable(files, opener, permit, files::describe).stream())
            .filter(each ->
                recorded.isEmpty() || each.cataloguesOnly() == recorded.get().cataloguesOnly())
            .toList();
    List<SimulationRecord> all = Stream.concat(skipped.stream(), added.stream()).toList();
    if (all.isEmpty()) {
      return recorded.map(run ->
          new SimulationLoad(run.without(run.numbers()).choosing(selection.fields()), List.of()));
    }
    List<SnapshotHeader> stored =
        scaleFactors.entrySet().stream()
            .map(each -> SnapshotHeader.withoutFiles(each.getKey(), each.getValue()))
            .toList();
    SimulationRecord run = all.getFirst().with(stored).merge(all);
    SimulationLoad load =
        new SimulationLoad(
            run.with(added.stream().flatMap(each -> each.snapshots().stream()).toList()),
            run.snapshots().stream()
                .filter(each -> selection.skipped().contains(each.number()))
                .toList());
    recorded.ifPresent(load::extend);
    InputVersions versions = new InputVersions(List.of(), opener);
    Optional<Tracers> tracers =
        ContinuityCheck.run(
            recorded.flatMap(known -> known.tracers().stream().findFirst()),
            run.cataloguesOnly() ? List.of() : snapshots,
            !skipped.isEmpty(),
            versions);
    Optional<RunSource> source = versions.call(() -> sourceOf(snapshots, !skipped.isEmpty()));
    return Optional.of(
        new SimulationLoad(
            load.added().tracing(tracers.stream()).from(source.stream()), load.skipped()));
  }

  private Optional<RunSource> sourceOf(List<SnapshotFiles> added, boolean hasLoadedSnapshot) {
    if (added.isEmpty()) {
      return Optional.empty();
    }
    RunSource source = SameRunCheck.sourceOf(folder, added.getLast());
    if (!hasLoadedSnapshot && !isSameRun) {
      recorded.ifPresent(run -> SameRunCheck.run(run, added.getFirst(), source));
    }
    return Optional.of(source);
  }

  /** A snapshot may be damaged or stripped after it was loaded, which does the data set no harm. */
  private static <T> Optional<T> ifReadable(
      SnapshotFiles files,
      FileOpener opener,
      Consumer<Path> permit,
      Function<InputVersions, T> read) {
    try {
      files.paths().forEach(permit);
      return Optional.of(read.apply(new InputVersions(List.of(), opener)));
    } catch (InputError _) {
      return Optional.empty();
    }
  }
}
