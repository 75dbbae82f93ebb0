package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Type;

/** Where a {@link Pipeline}'s rows come from. */
public sealed interface Source {
  /** Which columns go to which registers. */
  List<Binding> bindings();

  /**
   * Every row of a table, in the partition that holds it. A table that is {@link Route.Everywhere}
   * is thus read once in each partition.
   *
   * @param keysOnly one row for each distinct key instead; only key columns may be bound
   */
  record Scan(long table, boolean keysOnly, List<Binding> bindings) implements Source {}

  /** Each fact of a store, whenever it is new or better, in the partition that holds it. */
  record Fired(int store, List<Binding> bindings) implements Source {}

  /** The rows of an encoded {@code RowBlock}, read once, in some partition. */
  @SuppressWarnings("ArrayRecordComponent")
  record Literal(byte[] block, List<Binding> bindings) implements Source {}

  /**
   * Contracts links where they lie. It reads rows of (vertex, a vertex no earlier in the {@link
   * EliminationOrder}) that have the same vertices and components as the partition's links, and are
   * no more.
   *
   * @param links scans or literals, whose last two bindings are a link's ends. Any others are keys
   *     that tell graphs apart; they come first in each row, and such links are not contracted.
   * @param chunkLinks the most links that are contracted together, which bounds memory and what a
   *     rewind repeats
   */
  record LocalComponents(List<Source> links, Type type, int chunkLinks, List<Binding> bindings)
      implements Source {}

  /** The scans and literals that it reads. */
  default List<Source> underlying() {
    return this instanceof LocalComponents localComponents
        ? localComponents.links()
        : List.of(this);
  }
}
