package org.accrete.control.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Statistics;

/**
 * Format 3 and earlier took 0.0 and -0.0 for different keys, so a relation that was saved with one
 * row for each key may now have two for zero. Nothing says which of them is right, so a query that
 * reads such a relation is given an assertion that fails it.
 */
final class SplitZeros {
  private final Catalogue state;
  private final DatasetManager datasets;

  /** The assertion reads every row, so it is left out once it has held. */
  private final Set<Recipe.Input> sound = new HashSet<>();

  /** For the others, the receipt of a query that will show whether it holds. */
  private final Map<Recipe.Input, String> examinedBy = new HashMap<>();

  SplitZeros(Catalogue state, DatasetManager datasets) {
    this.state = state;
    this.datasets = datasets;
  }

  /** The request with the assertions that it lacks, if it lacks any. */
  Optional<QueryRequest> guard(QueryRequest request, CompiledQuery compiled, String receipt) {
    StringBuilder assertions = new StringBuilder();
    for (Relation input : compiled.program().inputs()) {
      if (input.mark().improves()
          || floatKeys(input.types()).findAny().isEmpty()
          || request.program().contains(assertion(input))
          || !compiled.program().neededRelations().contains(input.name())) {
        continue;
      }
      List<CompiledQuery.Source> sources =
          compiled.sourcesOf(input, request.dataset().map(datasets::named), datasets::named);
      if (sources.stream().anyMatch(each -> mayBeSplit(each.stored()) && !isSound(each.input()))) {
        assertions.append(assertion(input));
        if (sources.size() == 1 && !addsRows(compiled.program(), input.name())) {
          examinedBy.putIfAbsent(sources.getFirst().input(), receipt);
        }
      }
    }
    if (assertions.isEmpty()) {
      return Optional.empty();
    }
    // Among the links, they are no part of a recipe.
    String links = request.program().substring(request.unlinkedProgram().length());
    return Optional.of(request.linkedBy((links.isEmpty() ? Links.HEADING : links) + assertions));
  }

  private static boolean addsRows(Program program, String relation) {
    return !program.factsOf(relation).isEmpty()
        || program.rules().stream().anyMatch(rule -> rule.head().relation().equals(relation));
  }

  private boolean isSound(Recipe.Input relation) {
    Optional<Long> query =
        Optional.ofNullable(examinedBy.get(relation))
            .flatMap(receipt -> state.find(RequestReceipt.class, receipt))
            .map(RequestReceipt::id)
            .filter(id ->
                state
                    .find(SubmissionEntry.class, id)
                    .filter(each -> each.inputs().contains(relation))
                    .isPresent());
    Optional<QueryOutcome> outcome = query.flatMap(id -> state.find(QueryOutcome.class, id));
    if (outcome.filter(ended -> ended.state() == QueryState.COMPLETE).isPresent()) {
      sound.add(relation);
    }
    if (query.isEmpty() || outcome.isPresent()) {
      examinedBy.remove(relation);
    }
    return sound.contains(relation);
  }

  private boolean mayBeSplit(DatasetEntry.StoredRelation stored) {
    List<Statistics.ColumnBounds> bounds =
        state.table(stored.tables().getFirst()).statistics().bounds();
    return stored.origin().mayBeUnrecordedSave()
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
