package org.accrete.workloads;

import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** A relation made from a range of positions, each of which gives a bounded number of rows. */
final class GeneratedRelation implements RowSource {
  private static final int FEWEST_ROWS_PER_SPLIT = 4096;

  /** Beyond this a split grows instead, since each leaves at least one file. */
  private static final int MOST_SPLITS = 1 << 16;

  private static final int STEPS_PER_BLOCK = 8;

  /** Adds the rows of positions {@code from} up to, but not including, {@code to}. */
  interface RangeGenerator {
    void make(long from, long to, RowAppender rows);
  }

  /** Adds the one row of a position. */
  interface RowGenerator {
    void make(long position, RowAppender rows);
  }

  /** The block being filled. */
  static final class RowAppender {
    private final long[][] columns;
    private int count;

    private RowAppender(int arity, int capacity) {
      columns = new long[arity][capacity];
    }

    void add(long first) {
      columns[0][count++] = first;
    }

    void add(long first, long second) {
      columns[1][count] = second;
      add(first);
    }

    void add(long first, long second, long third) {
      columns[2][count] = third;
      add(first, second);
    }
  }

  private final RelationSchema schema;
  private final long positions;
  private final int mostRowsPerPosition;
  private final long positionsPerBlock;
  private final long positionsPerSplit;
  private final RangeGenerator range;

  GeneratedRelation(
      RelationSchema schema, long positions, int mostRowsPerPosition, RangeGenerator range) {
    this.schema = schema;
    this.positions = positions;
    this.mostRowsPerPosition = mostRowsPerPosition;
    this.range = range;
    long rowsPerSplit =
        RowSource.splitSize(
            positions * mostRowsPerPosition,
            FEWEST_ROWS_PER_SPLIT,
            RowSource.blockRows(schema.arity()));
    positionsPerBlock = rowsPerSplit / mostRowsPerPosition;
    positionsPerSplit = Math.max(positionsPerBlock, Math.ceilDiv(positions, MOST_SPLITS));
  }

  static GeneratedRelation rowByRow(RelationSchema schema, long count, RowGenerator row) {
    return new GeneratedRelation(
        schema,
        count,
        1,
        (from, to, rows) -> {
          for (long position = from; position < to; position++) {
            row.make(position, rows);
          }
        });
  }

  @Override
  public RelationSchema schema() {
    return schema;
  }

  @Override
  public int splits() {
    return Math.toIntExact(Math.ceilDiv(positions, positionsPerSplit));
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    long from = split * positionsPerSplit;
    long to = Math.min(positions, from + positionsPerSplit);
    long step =
        to - from <= positionsPerBlock
            ? to - from
            : Math.ceilDiv(positionsPerBlock, STEPS_PER_BLOCK);
    int capacity = (int) Math.min(to - from, positionsPerBlock) * mostRowsPerPosition;
    while (from < to) {
      RowAppender rows = new RowAppender(schema.arity(), capacity);
      for (; from < to && rows.count + step * mostRowsPerPosition <= capacity; from += step) {
        range.make(from, Math.min(to, from + step), rows);
      }
      if (rows.count > 0) {
        blocks.accept(
            new RowBlock(schema.types(), rows.columns, rows.count, new SymbolDictionary()));
      }
    }
  }
}
