package org.accrete.core.plan;

import java.util.List;
import java.util.Map;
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

  /** Present if it is cached, and of use even after rows have been appended. */
  Optional<State> state();

  Derivation in(State other);

  /** The table is the relation, as its rules derive it. */
  record ByRules(String relation, boolean cached, Optional<State> state) implements Derivation {
    @Override
    public Derivation in(State other) {
      return new ByRules(relation, cached, Optional.of(other));
    }
  }

  /**
   * The table holds some columns of the relation, routed and keyed to be probed.
   *
   * @param columns for each of the table's columns, the relation's
   */
  record ByIndexing(String relation, boolean cached, List<Integer> columns, Optional<State> state)
      implements Derivation {
    @Override
    public Derivation in(State other) {
      return new ByIndexing(relation, cached, columns, Optional.of(other));
    }
  }

  /**
   * What a cached table was made of, so that later queries can add the rows that follow from
   * appends. A view or an index is a chain of such <i>pieces</i>.
   *
   * @param series the same at every version, until one of the stored relations is replaced
   * @param versions by stored relation, the last that this piece and the earlier ones account for
   * @param after the table of the piece before it
   */
  record State(String series, Map<Long, Long> versions, Optional<Long> after) {
    /** Whether the other's stored relations have all the rows that these had. */
    public boolean isWithin(State other) {
      return series.equals(other.series) && areWithin(versions, other.versions);
    }

    public static boolean areWithin(Map<Long, Long> versions, Map<Long, Long> others) {
      return versions.entrySet().stream()
          .allMatch(each -> {
            long other = others.getOrDefault(each.getKey(), -1L);
            return each.getValue() == other
                || (each.getValue() < other && !Table.Span.isPending(each.getValue()));
          });
    }

    public State following(Table piece) {
      return new State(series, versions, Optional.of(piece.id()));
    }
  }
}
