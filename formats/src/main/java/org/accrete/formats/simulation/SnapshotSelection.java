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
 */
public record SnapshotSelection(
    SnapshotList snapshots, Set<Integer> skipped, List<Integer> types, List<String> fields) {
  /** These snapshots, whether they are loaded or not. */
  public static SnapshotSelection of(SnapshotList chosen) {
    return new SnapshotSelection(chosen, Set.of(), List.of(), List.of());
  }

  public static final SnapshotSelection ALL =
      new SnapshotSelection(SnapshotList.ALL, Set.of(), List.of());

  public SnapshotSelection(SnapshotList snapshots, Set<Integer> skipped, List<Integer> types) {
    this(snapshots, skipped, types, List.of());
  }

  boolean includes(int snapshot) {
    return spans(snapshot) && !skipped.contains(snapshot);
  }

  boolean spans(int snapshot) {
    return snapshots.contains(snapshot);
  }
}
