package org.accrete.verification.reference;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/** Carries rows between the reference evaluator's form and the engine's. */
public final class RowBlocks {
  private RowBlocks() {}

  public static RowBlock of(List<Type> types, List<List<Value>> rows) {
    SymbolDictionary symbols = new SymbolDictionary();
    long[][] columns = new long[types.size()][rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      for (int column = 0; column < types.size(); column++) {
        columns[column][row] = rows.get(row).get(column).encode(symbols);
      }
    }
    return new RowBlock(types, columns, rows.size(), symbols);
  }

  public static List<List<Value>> rows(RowBlock block) {
    return IntStream.range(0, block.rows()).mapToObj(row -> row(block, row)).toList();
  }

  private static List<Value> row(RowBlock block, int row) {
    return IntStream.range(0, block.types().size())
        .mapToObj(
            at -> Value.decode(block.types().get(at), block.columns()[at][row], block.symbols()))
        .toList();
  }
}
