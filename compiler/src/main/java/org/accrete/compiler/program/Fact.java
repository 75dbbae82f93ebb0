package org.accrete.compiler.program;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/** A row of constants. A fact with anything to compute is a {@link Rule} instead. */
public record Fact(String relation, List<Term.Value> values) {
  /** The block's rows. A symbol's byte that is not UTF-8 becomes a lone surrogate. */
  public static List<Fact> of(String relation, RowBlock block) {
    List<Fact> facts = new ArrayList<>();
    for (int row = 0; row < block.rows(); row++) {
      List<Term.Value> values = new ArrayList<>();
      for (int column = 0; column < block.types().size(); column++) {
        Type type = block.types().get(column);
        long bits = block.columns()[column][row];
        values.add(
            type == Type.SYMBOL
                ? new Term.Text(Values.withEveryByte(block.symbols().bytes(bits)))
                : new Term.Constant(bits, type));
      }
      facts.add(new Fact(relation, values));
    }
    return facts;
  }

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
