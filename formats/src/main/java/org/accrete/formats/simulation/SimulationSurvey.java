package org.accrete.formats.simulation;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
 * @param recorded the data set's record, if it has one and that is known
 * @param scaleFactors those of its snapshots, if it has no record
 * @param isSameRun whether the user says that the new snapshots are of the recorded run
 */
public record SimulationSurvey(
    Path folder,
    SnapshotSelection selection,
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
            patterns.isEmpty() && recorded != null ? recorded.fields() : patterns),
        Optional.ofNullable(recorded),
        requireNonNullElse(scaleFactors, Map.of()),
        false);
  }

  /** The same, with the user's word that the snapshots are of the recorded run, if it is given. */
  public SimulationSurvey statingSameRun(@Nullable Boolean stated) {
    return new SimulationSurvey(
        folder, selection, recorded, scaleFactors, Boolean.TRUE.equals(stated));
  }

  /** What a load brings if it only gives a data set its record. */
  public static final RowSource NO_SNAPSHOTS = new SplitRows(SimulationRelations.SCALE, List.of());

  /** A load's relations, and what it says of them. */
  public record Rows(List<RowSource> sources, SimulationLoad simulation) {}

  /**
   * Opens the files for reading on this machine. Empty if there is nothing to load.
   *
   * @param stored the data set's relations and their numbers of rows, if it has other snapshots
   */
  public Optional<Rows> open(Optional<Map<String, Long>> stored) {
    List<SnapshotFiles> added = SimulationFolder.find(folder, selection, _ -> {});
    List<Path> files = added.stream().flatMap(each -> each.paths().stream()).toList();
    InputVersions versions = new InputVersions(files, FileOpener.ANY_FILE);
    List<SimulationRecord> described =
        added.parallelStream().map(each -> each.describe(versions)).toList();
    return load(added, described, FileOpener.ANY_FILE, _ -> {})
        .map(load ->
            new Rows(
                added.isEmpty()
                    ? List.of(NO_SNAPSHOTS)
                    : SnapshotFiles.open(
                        added, versions, sources -> leftOut(added, sources, load, stored)),
                load));
  }

  /**
   * Empty if no snapshot is new, unless the load states the types of a data set with no record.
   *
   * @param added the description of each of the new snapshots
   * @param permit is shown each skipped snapshot's files, and throws an {@link InputError} to keep
   *     them unread
   * @throws InputError if the snapshots are not all of one run
   */
  public Optional<SimulationLoad> load(
      List<SnapshotFiles> snapshots,
      List<SimulationRecord> added,
      FileOpener opener,
      Consumer<Path> permit) {
    List<SimulationRecord> skipped =
        SimulationFolder.findSkipped(folder, selection, permit).parallelStream()
            .flatMap(files -> describeIfReadable(files, opener, permit).stream())
            .toList();
    List<SimulationRecord> all = Stream.concat(skipped.stream(), added.stream()).toList();
    if (all.isEmpty()) {
      return Optional.empty();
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
    boolean statesTypes = !scaleFactors.isEmpty() && !selection.types().isEmpty();
    InputVersions versions = new InputVersions(List.of(), opener);
    Optional<Tracers> tracers =
        ContinuityCheck.run(
            recorded.flatMap(known -> known.tracers().stream().findFirst()),
            snapshots,
            !skipped.isEmpty(),
            versions);
    Optional<RunSource> source = versions.call(() -> sourceOf(snapshots, !skipped.isEmpty()));
    return added.isEmpty() && !statesTypes
        ? Optional.empty()
        : Optional.of(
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

  /**
   * The relations that a load must leave out, since the data set would have them for only some
   * snapshots.
   *
   * @param sources those of each snapshot
   * @param stored the data set's relations and their numbers of rows, if it has other snapshots
   */
  public Set<RelationSchema> leftOut(
      List<SnapshotFiles> snapshots,
      List<? extends List<? extends RowSource>> sources,
      SimulationLoad load,
      Optional<Map<String, Long>> stored) {
    Set<RelationSchema> partial = PartialRelations.of(snapshots, sources, stored);
    FieldCoverage fields = new FieldCoverage(load.added(), sources);

    recorded.ifPresent(run ->
        partial.removeIf(relation -> fields.beginsNow(relation, run, stored.orElse(Map.of()))));
    fields.check(stored, partial);
    return partial;
  }

  /** A snapshot may be damaged or stripped after it was loaded, which does the data set no harm. */
  private static Optional<SimulationRecord> describeIfReadable(
      SnapshotFiles files, FileOpener opener, Consumer<Path> permit) {
    try {
      files.paths().forEach(permit);
      return Optional.of(files.describe(new InputVersions(List.of(), opener)));
    } catch (InputError _) {
      return Optional.empty();
    }
  }
}
