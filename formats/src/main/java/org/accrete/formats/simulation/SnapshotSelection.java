package org.accrete.formats.simulation;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which part of a simulation to load.
 *
 * @param first the first snapshot's number
 * @param last the last one's, which is included
 * @param skipped snapshots to leave out, because a data set has them already
 * @param types the particle types; empty for all
 */
public record SnapshotSelection(int first, int last, Set<Integer> skipped, List<Integer> types) {
  public static final SnapshotSelection ALL =
      new SnapshotSelection(0, Integer.MAX_VALUE, Set.of(), List.of());

  /** A selection from a request, in which whatever is left out selects everything. */
  public static SnapshotSelection of(
      @Nullable Integer first,
      @Nullable Integer last,
      @Nullable List<Integer> skipped,
      @Nullable List<Integer> types) {
    return new SnapshotSelection(
        Objects.requireNonNullElse(first, ALL.first),
        Objects.requireNonNullElse(last, ALL.last),
        skipped == null ? ALL.skipped : Set.copyOf(skipped),
        types == null ? ALL.types : List.copyOf(types));
  }

  boolean includes(int snapshot) {
    return spans(snapshot) && !skipped.contains(snapshot);
  }

  boolean spans(int snapshot) {
    return first <= snapshot && snapshot <= last;
  }
}
