package org.accrete.core.simulation;

import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.rows.RelationSchema;

/**
 * The column that says from which snapshot a row of a simulation's relation is.
 *
 * @param valuesPerSnapshot 1 for a snapshot's number, and more for a halo's id
 */
public record SnapshotColumn(int column, long valuesPerSnapshot) {
  public static final long IDS_PER_SNAPSHOT = 1_000_000_000_000L;

  /** For a relation that a run gave. Empty if it has no such column. */
  public static Optional<SnapshotColumn> of(RelationSchema relation) {
    int snapshot = relation.columns().indexOf("snapshot");
    return Optional.of(
            snapshot >= 0
                ? new SnapshotColumn(snapshot, 1)
                : new SnapshotColumn(0, IDS_PER_SNAPSHOT))
        .filter(_ -> relation.arity() > 0)
        .filter(found -> relation.types().get(found.column) == Type.NUMBER);
  }

  /** The values that the rows of these snapshots have. */
  public ColumnRanges rangesOf(Collection<Integer> snapshots) {
    return new ColumnRanges(
        column,
        SnapshotList.of(snapshots).ranges().stream()
            .flatMap(range ->
                Stream.of(
                    range.first() * valuesPerSnapshot, (range.last() + 1L) * valuesPerSnapshot))
            .toList());
  }
}
