package org.accrete.language.plan;

import java.util.List;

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
}
