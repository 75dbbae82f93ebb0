package org.accrete.core.plan;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;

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
  record Literal(byte[] block, List<Binding> bindings) implements Source {
    /** One row with no columns. */
    public static final Literal UNIT =
        new Literal(
            new RowBlock(List.of(), new long[0][], 1, new SymbolDictionary()).encode(), List.of());
  }

  /**
   * The keys of an index for which a {@link Store.Merge#FIRST} store has no fact in this partition,
   * each followed by a number that no other key gets. They are read a few at a time, whenever the
   * stage is short of pending facts, so most keys get their facts before their turn comes.
   *
   * @param key the table's key columns, which are also the store's leading columns, in order
   */
  record Centres(long table, List<Integer> key, int store, FloodSize size, List<Binding> bindings)
      implements Source {
    @Override
    public Source underlying() {
      return new Scan(table, true, key.stream().map(each -> new Binding(each, each)).toList());
    }
  }

  /**
   * Every row of a table that has to do with a flood's cells, in the partition that holds it. Every
   * column is bound.
   *
   * @param index present if the table was sealed {@linkplain Seal.Method#BESIDE_INDEX beside} it
   * @param relabelling if present, it replaces the cells
   * @param labelsOfCells if present, a table of cells and labels that is routed by cell, as this
   *     one is. Each cell is replaced by its label, or else its rows are dropped
   */
  record Cells(
      long table,
      Optional<Long> index,
      Optional<Relabelling> relabelling,
      Optional<Long> labelsOfCells,
      List<Binding> bindings)
      implements Source {
    /** If so, it can only be {@linkplain Seal.Method#STREAMED streamed}. */
    public boolean hasLabels() {
      return labelsOfCells.isPresent() || relabelling.flatMap(Relabelling::labels).isPresent();
    }

    @Override
    public Source underlying() {
      return new Scan(table, false, bindings);
    }
  }

  /**
   * Every row of a table of pairs of cells, in the partition that holds it, followed by its
   * position there. Every column is bound, in order.
   *
   * @param relabelling if present, it has no labels, and the components of both cells come last
   */
  record Contacts(long table, Optional<Relabelling> relabelling, List<Binding> bindings)
      implements Source {
    public static final int POSITION = 2;

    /** The bindings of the table's own columns. */
    public List<Binding> ends() {
      return bindings.subList(0, POSITION);
    }

    @Override
    public Source underlying() {
      return new Scan(table, false, ends());
    }
  }

  /** What it needs of tables that every node reads. */
  default Optional<Relabelling> relabelling() {
    return Optional.empty();
  }

  /** The source whose rows it chooses from. */
  default Source underlying() {
    return this;
  }
}
