package org.accrete.formats.simulation;

import java.util.List;
import java.util.Set;
import org.accrete.core.simulation.SnapshotList;

/**
 * Which part of a simulation to load.
 *
 * @param skipped snapshots to leave out, because a data set has them already
 * @param types the particle types; empty for all
 * @param fields the patterns of {@link FieldPattern}
 * @param cataloguesOnly whether particles are left out, even if the folder has them
 */
public record SnapshotSelection(
    SnapshotList snapshots,
    Set<Integer> skipped,
    List<Integer> types,
    List<String> fields,
    boolean cataloguesOnly) {
  /** These snapshots, whether they are loaded or not. */
  public static SnapshotSelection of(SnapshotList chosen, boolean cataloguesOnly) {
    return new SnapshotSelection(chosen, Set.of(), List.of(), List.of(), cataloguesOnly);
  }

  public static final SnapshotSelection ALL =
      new SnapshotSelection(SnapshotList.ALL, Set.of(), List.of());

  public SnapshotSelection(SnapshotList snapshots, Set<Integer> skipped, List<Integer> types) {
    this(snapshots, skipped, types, List.of(), false);
  }

  boolean includes(int snapshot) {
    return spans(snapshot) && !skipped.contains(snapshot);
  }

  boolean spans(int snapshot) {
    return snapshots.contains(snapshot);
  }
}
