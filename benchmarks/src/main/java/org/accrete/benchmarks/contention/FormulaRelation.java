package org.accrete.benchmarks.contention;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.OutputDigest;

/** Rows in which each column follows from the row's number: an input, or an expected answer. */
public record FormulaRelation(RelationSchema schema, long rows, List<LongUnaryOperator> columns)
    implements RowSource {
  private static final int SPLIT_ROWS = 1 << 17;

  /** The declaration is the relation's name and its columns' names, with spaces between. */
  public static FormulaRelation of(String declaration, long rows, LongUnaryOperator... columns) {
    List<String> names = List.of(declaration.split(" ", -1));
    String[] columnNames = names.stream().skip(1).toArray(String[]::new);
    return new FormulaRelation(
        RelationSchema.ofNumbers(names.getFirst(), columnNames), rows, List.of(columns));
  }

  /** A different, random-looking number for each. */
  public static long scatter(long number) {
    return Hashing.extend(Hashing.SEED, number);
  }

  /** Only if no row repeats. */
  OutputDigest answer() {
    OutputDigest.Accumulator accumulator = new OutputDigest.Accumulator();
    long[] values = new long[columns.size()];
    for (long row = 0; row < rows; row++) {
      for (int column = 0; column < values.length; column++) {
        values[column] = columns.get(column).applyAsLong(row);
      }
      accumulator.add(values);
    }
    return accumulator.answer();
  }

  @Override
  public int splits() {
    return Math.toIntExact(Math.ceilDiv(rows, SPLIT_ROWS));
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    long first = (long) split * SPLIT_ROWS;
    int count = (int) Math.min(SPLIT_ROWS, rows - first);
    long[][] values = new long[columns.size()][count];
    for (int column = 0; column < values.length; column++) {
      for (int i = 0; i < count; i++) {
        values[column][i] = columns.get(column).applyAsLong(first + i);
      }
    }
    blocks.accept(new RowBlock(schema.types(), values, count, new SymbolDictionary()));
  }
}
