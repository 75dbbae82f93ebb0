package org.accrete.workloads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * A generated relation with further columns of random bits, which do not compress. They follow from
 * the row's other values, so the relation has as many distinct rows as before.
 */
record WidenedRelation(RowSource narrow, int properties) implements RowSource {
  static final GeneratorOption PROPERTIES =
      new GeneratorOption(
          "properties", "0", "how many columns of random bits to add to the largest relation");
  static final int MOST_PROPERTIES = 200;

  @Override
  public RelationSchema schema() {
    List<String> names = new ArrayList<>(narrow.schema().columns());
    for (int property = 1; property <= properties; property++) {
      names.add("property" + property);
    }
    return RelationSchema.ofNumbers(narrow.schema().relation(), names.toArray(String[]::new));
  }

  @Override
  public int splits() {
    return narrow.splits();
  }

  @Override
  public long heapBytes(int split) {
    return (long) narrow.mostBlockRows(split) * narrow.schema().arity() * Long.BYTES;
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    int most = mostBlockRows(split);
    narrow.read(
        split,
        block -> {
          for (int from = 0; from < block.rows(); from += most) {
            blocks.accept(widen(block, from, Math.min(most, block.rows() - from)));
          }
        });
  }

  private RowBlock widen(RowBlock block, int from, int rows) {
    int arity = block.types().size();
    long[][] columns = new long[arity + properties][];
    long[] hashes = new long[rows];
    for (int column = 0; column < columns.length; column++) {
      if (column < arity) {
        columns[column] = Arrays.copyOfRange(block.columns()[column], from, from + rows);
      }
      for (int row = 0; row < rows; row++) {
        hashes[row] = Hashing.extend(hashes[row], column < arity ? columns[column][row] : column);
      }
      if (column >= arity) {
        columns[column] = hashes.clone();
      }
    }
    return new RowBlock(schema().types(), columns, rows, block.symbols());
  }
}
