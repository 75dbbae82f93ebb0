package org.accrete.core.plan;

import java.util.List;
import java.util.Optional;

/**
 * How a stage made a table. A table's name is only a key to find it by: whatever else the planner
 * or the leader needs to know about its origin is here.
 */
public sealed interface Derivation {
  /** Whose rows the table holds. For a cached table it is a name that no program chose. */
  String relation();

  /** Whether the table is made of data sets' tables alone, so that any query may use it. */
  boolean cached();

  /** The table is the relation, as its rules derive it. */
  record ByRules(String relation, boolean cached) implements Derivation {}

  /**
   * The table holds some columns of the relation, routed and keyed to be probed.
   *
   * @param columns for each of the table's columns, the relation's
   * @param state present if a later query may add to it an index of the rows appended since
   */
  record ByIndexing(String relation, boolean cached, List<Integer> columns, Optional<State> state)
      implements Derivation {}

  /**
   * Some columns of stored relations, as they were at one version.
   *
   * @param series the same at every version, until one of the relations is replaced
   */
  record State(String series, long version) {
    public boolean precedes(State other) {
      return series.equals(other.series)
          && version < other.version
          && !Table.Span.isPending(version);
    }
  }
}
