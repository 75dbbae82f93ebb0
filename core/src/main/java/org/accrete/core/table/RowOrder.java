package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/**
 * The total order of a run's rows: by the routing hash of the key, as an unsigned number, then by
 * the key's columns, and then by the others from left to right. Symbols go by the hash in their
 * ids, and by their bytes only where that ties, so the order is the same on every node.
 *
 * <p>Each criterion is a <i>level</i>, at which a row has a signed <i>sort key</i>.
 */
final class RowOrder {
  /** The column of the level that is the routing hash. */
  static final int HASH = -1;

  final KeyColumns key;
  private final SymbolDictionary symbols;
  private final Level[] levels;

  /** A column of symbols has two levels, the second of which is {@code byText}. */
  private record Level(int column, Type type, boolean byText) {}

  RowOrder(RunSchema schema, SymbolDictionary symbols) {
    this(schema, schema.values(), symbols);
  }

  /** An order that looks at only these columns after the key. */
  RowOrder(RunSchema schema, List<Integer> values, SymbolDictionary symbols) {
    this.symbols = symbols;
    key = new KeyColumns(schema.types(), schema.key());
    List<Level> all = new ArrayList<>();
    if (!schema.key().isEmpty()) {
      all.add(new Level(HASH, Type.UNSIGNED, false));
    }
    List<Integer> columns = new ArrayList<>(schema.hashIdentifiesKey() ? List.of() : schema.key());
    columns.addAll(values);
    for (int column : columns) {
      Type type = schema.types().get(column);
      all.add(new Level(column, type, false));
      if (type == Type.SYMBOL) {
        all.add(new Level(column, type, true));
      }
    }
    levels = all.toArray(Level[]::new);
  }

  /** Orders two values of one column. */
  static int compare(Type type, long left, long right, SymbolDictionary symbols) {
    if (type == Type.SYMBOL && left != right && (left ^ right) >>> Integer.SIZE == 0) {
      return symbols.compare(left, right);
    }
    return Long.compare(type.sortable(left), type.sortable(right));
  }

  int levels() {
    return levels.length;
  }

  /** The column that a level looks at, or {@link #HASH}. */
  int column(int level) {
    return levels[level].column;
  }

  /** If so, the level's sort keys only tell equal from unequal, and {@link #ranks} order them. */
  boolean needsRanks(int level) {
    return levels[level].byText;
  }

  SymbolRanks ranks() {
    return new SymbolRanks(symbols);
  }

  /** Replaces values of the level's column by their sort keys. */
  void toSortKeys(int level, long[] values, int from, int to) {
    Type type = levels[level].type;
    if (type == Type.FLOAT) {
      for (int i = from; i < to; i++) {
        values[i] = Type.FLOAT.sortable(values[i]);
      }
    } else if (type != Type.NUMBER && !levels[level].byText) {
      long kept = type.portableBits();
      long flipped = type.sortable(0);
      for (int i = from; i < to; i++) {
        values[i] = (values[i] & kept) ^ flipped;
      }
    }
  }

  /** Orders two rows that agree at all levels before this one. */
  int compare(int firstLevel, RowBatch left, int leftRow, RowBatch right, int rightRow) {
    for (int at = firstLevel; at < levels.length; at++) {
      Level level = levels[at];
      long ofLeft = left.values(level.column)[leftRow];
      long ofRight = right.values(level.column)[rightRow];
      if (ofLeft != ofRight) {
        return compare(level.type, ofLeft, ofRight, symbols);
      }
    }
    return 0;
  }
}
