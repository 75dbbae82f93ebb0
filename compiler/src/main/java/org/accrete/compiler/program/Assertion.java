package org.accrete.compiler.program;

import java.util.Arrays;
import java.util.Optional;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Values;
import org.accrete.core.table.Statistics;

/**
 * An {@code .error} statement. It becomes a relation with a column for each variable that its
 * message shows, and the query fails if that relation has a row.
 *
 * @param message with {@code {x}} where the value of column {@code x} goes
 */
public record Assertion(SourcePosition position, String message) {
  /** Why the query fails, given the finished relation's statistics, if it does. */
  public Optional<String> violation(Relation relation, Statistics rows) {
    if (rows.rows() == 0) {
      return Optional.empty();
    }
    // The least of the sample, so that a few offending rows are reported alike by every plan.
    long[] example =
        rows.sample().stream()
            .map(Statistics.Sampled::values)
            .min(Arrays::compare)
            .orElse(new long[0]);
    String text = message;
    for (int index = 0; index < example.length; index++) {
      Relation.Column column = relation.columns().get(index);
      text =
          text.replace(
              "{" + column.name() + "}",
              Values.print(column.type(), example[index], new SymbolDictionary()));
    }
    return Optional.of(
        position
            + ": "
            + text
            + (rows.rows() > 1 ? " (and " + (rows.rows() - 1) + " more like it)" : ""));
  }
}
