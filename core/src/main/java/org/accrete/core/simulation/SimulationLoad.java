package org.accrete.core.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;
import org.accrete.core.wire.Tag;

/**
 * What a load says of the simulation that it comes from.
 *
 * @param added the run, with the snapshots that the load brings
 * @param skipped those that the data set has already, as their files are now
 */
public record SimulationLoad(@Tag(1) SimulationRecord added, @Tag(2) List<SnapshotHeader> skipped) {
  public static final String MEMBER = "member";
  public static final String RANKED = "ranked";

  /** The relation that has a row for each snapshot. */
  public static final String SCALE = "scale";

  private static final int DARK_MATTER = 1;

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
    boolean hasSnapshots = relations.contains(MEMBER) || relations.contains(SCALE);
    if (hasSnapshots) {
      requireStated(relations);
    }
    return added.with(hasSnapshots ? skipped : List.of()).merge(List.of(added));
  }

  /** The same, for a data set that has a record. */
  public SimulationRecord extend(SimulationRecord recorded) {
    SimulationRecord merged = recorded.merge(List.of(added));
    requireSameTypes(recorded);
    requireSameDarkMatter(recorded);
    Map<Integer, SnapshotHeader> loaded =
        merged.snapshots().stream().collect(Collectors.toMap(SnapshotHeader::number, each -> each));
    for (SnapshotHeader now : skipped) {
      SimulationRecord.unchanged(loaded.getOrDefault(now.number(), now), now);
    }
    return merged;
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
      throw added.otherFields(List.of());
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
