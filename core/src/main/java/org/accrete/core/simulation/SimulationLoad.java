package org.accrete.core.simulation;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a load says of the simulation that it comes from.
 *
 * @param added the run, with the snapshots that the load brings. Its {@code lacking} is of the
 *     load's own relations, among those snapshots and the filled ones.
 * @param skipped those that the data set has already, as their files are now
 * @param filled those that it has already, and from which the load brings further fields; absent
 *     from the JSON of older backups
 * @param asked the patterns that the user gave for this load; likewise
 */
public record SimulationLoad(
    @Tag(1) SimulationRecord added,
    @Tag(2) List<SnapshotHeader> skipped,
    @Tag(3) @Nullable List<SnapshotHeader> filled,
    @Tag(4) @Nullable List<String> asked) {
  public static final String MEMBER = "member";
  public static final String RANKED = "ranked";

  /** The relation that has a row for each snapshot. */
  public static final String SCALE = "scale";

  private static final int DARK_MATTER = 1;

  public SimulationLoad {
    filled = filled == null ? List.of() : filled;
    asked = asked == null ? List.of() : asked;
  }

  /** One that adds no field to the loaded snapshots. */
  public SimulationLoad(SimulationRecord added, List<SnapshotHeader> skipped) {
    this(added, skipped, List.of(), List.of());
  }

  @Override
  public List<SnapshotHeader> filled() {
    return Objects.requireNonNull(filled);
  }

  @Override
  public List<String> asked() {
    return Objects.requireNonNull(asked);
  }

  /** The snapshots from which the load brings rows. */
  public List<Integer> read() {
    return Stream.concat(added.snapshots().stream(), filled().stream())
        .map(SnapshotHeader::number)
        .toList();
  }

  /** The same load, which also names these relations but has no rows for them. */
  public SimulationLoad withoutRowsOf(List<String> relations) {
    Map<String, String> lacking = new TreeMap<>(added.lacking());
    relations.stream()
        .filter(FieldPattern::isField)
        .forEach(field -> lacking.put(field, SnapshotList.of(read()).toString()));
    return new SimulationLoad(
        added.withFields(lacking, added.droppedFields()), skipped, filled, asked);
  }

  /** A field that was dropped stays out, unless it is asked for by a load that knew of the drop. */
  public boolean leavesOut(String relation, SimulationRecord recorded) {
    return recorded.droppedFields().contains(relation)
        && !(added.droppedFields().contains(relation) && FieldPattern.anyGives(asked(), relation));
  }

  /**
   * The record that {@link #addedTo} gave, with the snapshots that each field then lacks.
   *
   * @param before the data set's record, less the snapshots that the load replaces
   * @param stored the relations that the simulation has given the data set
   * @param brought the load's relations
   */
  public SimulationRecord covering(
      SimulationRecord merged,
      Optional<SimulationRecord> before,
      Set<String> stored,
      Set<String> brought) {
    return merged.lacking(
        Stream.concat(stored.stream(), brought.stream())
            .filter(FieldPattern::isField)
            .distinct()
            .toList(),
        relation -> {
          String table = FieldPattern.tableOf(relation);
          Predicate<SnapshotHeader> has = snapshot -> snapshot.hasNoRowsOf(table);
          if (before.isPresent() && stored.contains(relation)) {
            has = has.or(except(before.get().numbers(), before.get().lacking(relation)));
          }
          return (brought.contains(relation)
                  ? has.or(except(read(), added.lacking(relation)))
                  : has)
              .negate();
        });
  }

  private static Predicate<SnapshotHeader> except(List<Integer> numbers, SnapshotList lacking) {
    return SimulationRecord.among(SnapshotList.of(numbers))
        .and(SimulationRecord.among(lacking).negate());
  }

  /**
   * A data set's record once this load has been added.
   *
   * @param relations the data set's, before the load
   * @throws InputError if the load does not belong there
   */
  public SimulationRecord addedTo(Optional<SimulationRecord> recorded, Set<String> relations) {
    if (recorded.isPresent()) {
      return extend(recorded.get());
    }
    requireFilledAmong(List.of());
    boolean hasSnapshots = relations.contains(MEMBER) || relations.contains(SCALE);
    if (hasSnapshots) {
      requireStated(relations);
    }
    return added.with(hasSnapshots ? skipped : List.of()).merge(List.of(added));
  }

  /** The same, for a data set that has a record. */
  public SimulationRecord extend(SimulationRecord recorded) {
    requireFilledAmong(recorded.numbers());
    SimulationRecord merged = recorded.merge(List.of(added, added.with(filled())));
    requireSameTypes(recorded);
    requireSameDarkMatter(recorded);
    Map<Integer, SnapshotHeader> loaded =
        merged.snapshots().stream().collect(Collectors.toMap(SnapshotHeader::number, each -> each));
    for (SnapshotHeader now : skipped) {
      SnapshotHeader.unchanged(loaded.getOrDefault(now.number(), now), now);
    }
    return merged;
  }

  private void requireFilledAmong(List<Integer> loaded) {
    Set<Integer> numbers = Set.copyOf(loaded);
    for (SnapshotHeader snapshot : filled()) {
      if (!numbers.contains(snapshot.number())) {
        throw new InputError(
            "snapshot " + snapshot.number(),
            "the load adds fields to it, but the data set no longer has it",
            "Append again.");
      }
    }
  }

  /** Nothing in the rows says which types they are of. */
  private void requireStated(Set<String> relations) {
    if (skipped.isEmpty()) {
      throw new InputError(
          added.place(),
          "the data set has member or scale, but no snapshots that are known to be of this run",
          "Load the simulation into a data set of its own.");
    } else if (added.types().isEmpty()) {
      throw new InputError(
          added.place(),
          "the data set has no record of the particle types that it was loaded with",
          "State them once, with --types. If it was loaded with none, list all that the run has.");
    } else if (added.subhaloes() != relations.contains(RANKED)) {
      throw added.otherHaloes();
    } else if (!added.fields().isEmpty()) {
      throw new InputError(
          added.place(),
          "the data set has no record of its run yet, so it cannot take --fields",
          "Append once with only --types, and then with --fields.");
    }
  }

  /** Two choices are the same if they differ only in types that the new snapshots lack. */
  private void requireSameTypes(SimulationRecord recorded) {
    if (added.snapshots().stream()
        .anyMatch(each -> !loadedTypes(each, added).equals(loadedTypes(each, recorded)))) {
      throw new InputError(
          added.place(),
          "the data set's other snapshots were loaded "
              + (recorded.types().isEmpty()
                  ? "without --types"
                  : recorded.types().stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(",", "with --types ", ""))),
          "Append in the same way, or drop the data set and load all of its snapshots again.");
    }
  }

  private static List<Integer> loadedTypes(SnapshotHeader snapshot, SimulationRecord choice) {
    return IntStream.range(0, snapshot.particles().size())
        .filter(type -> snapshot.particlesOfType(type) > 0)
        .filter(type -> choice.types().isEmpty() || choice.types().contains(type))
        .boxed()
        .toList();
  }

  /** Gas turns into stars, but most runs keep all of their dark matter. Some have shown not to. */
  private void requireSameDarkMatter(SimulationRecord recorded) {
    List<Long> counts = darkMatterCounts(recorded);
    for (long count : darkMatterCounts(added)) {
      if (counts.size() == 1 && count != counts.getFirst()) {
        throw added.otherRun("number of dark-matter particles", count, counts.getFirst());
      }
    }
  }

  private static List<Long> darkMatterCounts(SimulationRecord run) {
    return run.snapshots().stream()
        .map(snapshot -> snapshot.particlesOfType(DARK_MATTER))
        .filter(count -> count > 0)
        .distinct()
        .toList();
  }
}
