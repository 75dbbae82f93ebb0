package org.accrete.compiler.program;

import java.util.List;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;

/** A row of constants. A fact with anything to compute is a {@link Rule} instead. */
public record Fact(String relation, List<Term.Value> values) {
  /** The rows of these facts, which must all be of the given relation. */
  public static RowBlock block(Relation relation, List<Fact> facts, SymbolDictionary symbols) {
    long[][] columns = new long[relation.arity()][facts.size()];
    for (int row = 0; row < facts.size(); row++) {
      for (int column = 0; column < columns.length; column++) {
        columns[column][row] = facts.get(row).values().get(column).bits(symbols);
      }
    }
    return new RowBlock(relation.types(), columns, facts.size(), symbols);
  }
}
