package org.accrete.compiler.planner.incremental;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Table;

/**
 * What a save does to one of its outputs, or to an intermediate relation that is kept beside them.
 *
 * @param name the output's, or a label
 * @param identity by which a refresh may find the relation again; absent if it must not
 * @param continues whether the former relation of that identity keeps its segments and tombstones.
 *     If not, {@code added} is all of it.
 * @param added rows that are in none of those segments
 * @param removed rows that are in one of those segments, and have no tombstone yet. If there are
 *     any, then all these tables have one layout.
 */
public record SavedChange(
    String name,
    List<Type> types,
    boolean isOutput,
    Optional<String> identity,
    boolean continues,
    Optional<Table> added,
    Optional<Table> removed) {

  public static SavedChange whole(
      String name, boolean isOutput, Optional<String> identity, Table rows) {
    return new SavedChange(
        name, rows.types(), isOutput, identity, false, Optional.of(rows), Optional.empty());
  }

  public Stream<Table> tables() {
    return Stream.concat(added.stream(), removed.stream());
  }
}
