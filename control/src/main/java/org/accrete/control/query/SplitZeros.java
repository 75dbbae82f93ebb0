package org.accrete.control.query;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.table.Statistics;

/**
 * Format 3 and earlier took 0.0 and -0.0 for different keys, so a relation that was saved with one
 * row for each key may now have two for zero. Nothing says which of them is right, so a query that
 * reads such a relation is given an assertion that fails it.
 */
final class SplitZeros {
  /** The assertion counts the rows of every key, which must not hold up a small query for long. */
  private static final long MOST_ROWS = 1 << 20;

  private SplitZeros() {}

  /** The request with the assertions that it lacks, if it lacks any. */
  static Optional<QueryRequest> guard(
      QueryRequest request,
      CompiledQuery compiled,
      Function<String, DatasetEntry> datasets,
      Catalogue state) {
    String assertions =
        compiled.program().inputs().stream()
            .filter(
                input -> !input.mark().improves() && floatKeys(input.types()).findAny().isPresent())
            .filter(input ->
                compiled.sourcesOf(input, request.dataset().map(datasets), datasets).stream()
                    .anyMatch(source -> mayBeSplit(source.stored(), state)))
            .filter(input -> compiled.program().neededRelations().contains(input.name()))
            .map(SplitZeros::assertion)
            .filter(text -> !request.program().contains(text))
            .collect(Collectors.joining());
    if (assertions.isEmpty()) {
      return Optional.empty();
    }
    // Among the links, they are no part of a recipe.
    String links = request.program().substring(request.unlinkedProgram().length());
    return Optional.of(request.linkedBy((links.isEmpty() ? Links.HEADING : links) + assertions));
  }

  private static boolean mayBeSplit(DatasetEntry.StoredRelation stored, Catalogue state) {
    List<Statistics.ColumnBounds> bounds =
        state.table(stored.tables().getFirst()).statistics().bounds();
    return stored.origin() == RowOrigin.PERHAPS_SAVED
        && state.rows(stored) <= MOST_ROWS
        && floatKeys(stored.schema().types())
            .anyMatch(at -> bounds.isEmpty() || bounds.get(at).admit(Type.FLOAT.sortable(0)));
  }

  private static IntStream floatKeys(List<Type> types) {
    return IntStream.range(0, types.size() - 1)
        .filter(at -> types.get(at) == Type.FLOAT && types.getLast() != Type.SYMBOL);
  }

  private static String assertion(Relation input) {
    return ".error \"%s\" :- %s = 2, (%s), count : { %s > 1, %s } = 0.\n"
        .formatted(
            ("%s has one row for each key but zero, because an earlier release told 0.0 from -0.0."
                    + " Save it again, or declare its last column with min or max. If its rows are"
                    + " right, say so by appending an empty file to it")
                .formatted(input.name()),
            rowsOfKey(input, "k"),
            floatKeys(input.types())
                .mapToObj(at -> "k" + at + " = 0")
                .collect(Collectors.joining("; ")),
            rowsOfKey(input, "j"),
            floatKeys(input.types())
                .mapToObj(at -> "j" + at + " != 0")
                .collect(Collectors.joining(", ")));
  }

  /** An atom that binds a key to numbered variables, and the count of that key's rows. */
  private static String rowsOfKey(Relation input, String variable) {
    String atom =
        IntStream.range(0, input.arity() - 1)
            .mapToObj(at -> variable + at)
            .collect(Collectors.joining(", ", input.name() + "(", ", _)"));
    return atom + ", count : { " + atom + " }";
  }
}
