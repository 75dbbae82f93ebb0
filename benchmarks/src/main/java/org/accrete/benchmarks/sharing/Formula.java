package org.accrete.benchmarks.sharing;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.accrete.base.columns.Hashing;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.rows.Heading;
import org.accrete.base.rows.RowSource;
import org.accrete.workloads.direct.Answer;

/** Rows in which each column follows from the row's number: an input, or an expected answer. */
record Formula(Heading heading, long rows, List<LongUnaryOperator> columns) implements RowSource {
  private static final int SPLIT_ROWS = 1 << 17;

  /** The declaration is the relation's name and its columns' names, with spaces between. */
  static Formula of(String declaration, long rows, LongUnaryOperator... columns) {
    List<String> names = List.of(declaration.split(" ", -1));
    String[] columnNames = names.stream().skip(1).toArray(String[]::new);
    return new Formula(Heading.ofNumbers(names.getFirst(), columnNames), rows, List.of(columns));
  }

  /** A different, random-looking number for each. */
  static long scatter(long number) {
    return Hashing.extend(Hashing.SEED, number);
  }

  /** Only if no row repeats. */
  Answer answer() {
    Answer.Tally tally = new Answer.Tally();
    long[] values = new long[columns.size()];
    for (long row = 0; row < rows; row++) {
      for (int column = 0; column < values.length; column++) {
        values[column] = columns.get(column).applyAsLong(row);
      }
      tally.add(values);
    }
    return tally.answer();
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
    blocks.accept(new RowBlock(heading.types(), values, count, new Symbols()));
  }
}
