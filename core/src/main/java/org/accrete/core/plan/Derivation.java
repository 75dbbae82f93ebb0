package org.accrete.core.plan;

import java.util.List;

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
   * @param isIncrement whether it has only the rows that were appended since an earlier index
   */
  record ByIndexing(String relation, boolean cached, List<Integer> columns, boolean isIncrement)
      implements Derivation {}
}
