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
   * Contracts links where they lie. A partition cuts its links into plots, and reads a row of
   * (vertex, tree) for each vertex of each plot. A tree is a connected component of one plot, and
   * is named by its best vertex.
   *
   * @param links scans or literals, whose two bindings are a link's ends
   * @param order {@code MIN} or {@code MAX}
   * @param plotLinks the most links in a plot, which bounds memory and what a rewind repeats
   */
  record LocalComponents(
      List<Source> links, Type type, Store.Merge order, int chunkLinks, List<Binding> bindings)
      implements Source {}

  /** The scans and literals that it reads. */
  default List<Source> underlying() {
    return this instanceof LocalComponents localComponents
        ? localComponents.links()
        : List.of(this);
  }
}
