package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Table;

/**
 * Divides inputs into the rows that an earlier query read and those that have come since. A stored
 * relation and its tombstones only ever gain segments. If compaction has joined new rows to old
 * ones, all of them count as new, which costs time and changes no answer.
 *
 * @param versions for a stored relation, the last version that was read; below 0 if none was
 */
record InputHistory(PlanningContext context, LongUnaryOperator versions) {

  /** Tombstones included. */
  long newRows(RelationStats input) {
    return segmentsOf(input)
        .filter(this::hasNewRows)
        .mapToLong(each -> each.statistics().rows())
        .sum();
  }

  /** Whether the input can be read just as it was. */
  boolean isExact(RelationStats input) {
    return segmentsOf(input)
        .filter(this::hasNewRows)
        .map(each -> each.span().orElseThrow())
        .allMatch(span -> span.firstVersion() > versions.applyAsLong(span.relation()));
  }

  /** Its {@code gained} has yet to be needed. */
  Delta delta(RelationStats input, Workspace workspace) {
    List<RelationSource> lost =
        Tombstones.of(input, context).stream().flatMap(each -> part(each, true).stream()).toList();
    return new Delta(
        define("rows added to", input, true, source -> Tombstones.of(source, context), workspace),
        workspace.give(workspace.name("rows taken from", input.name()), input.types(), lost),
        lost.isEmpty()
            ? input.name()
            : workspace.give(
                workspace.name("segments of", input.name()), input.types(), input.rowSources()),
        input.name());
  }

  /** The name of the input as it was. It must be {@linkplain #isExact exact}. */
  String defineFormer(RelationStats input, Workspace workspace) {
    return define(
        "former",
        input,
        false,
        source ->
            Tombstones.of(source, context).stream()
                .flatMap(each -> part(each, false).stream())
                .toList(),
        workspace);
  }

  private String define(
      String role,
      RelationStats input,
      boolean isNew,
      Function<RelationSource, List<RelationSource>> removed,
      Workspace workspace) {
    String name = workspace.name(role, input.name());
    List<Clause> clauses = new ArrayList<>();
    for (RelationSource source : input.rowSources()) {
      String rows = workspace.give(name + "-" + clauses.size(), input.types(), part(source, isNew));
      String tombstones =
          workspace.give("tombstones of " + rows, input.types(), removed.apply(source));
      clauses.add(Clause.difference(name, rows, List.of(tombstones), input.types()));
    }
    return workspace.defineSet(name, input.types(), clauses);
  }

  /** It is not shared, since no other query would want its indexes. */
  private List<RelationSource> part(RelationSource source, boolean isNew) {
    if (!(source instanceof RelationSource.OfTable stored) || stored.segments().isEmpty()) {
      return isNew ? List.of() : List.of(source);
    }
    List<Table> chosen =
        stored.segments().stream().filter(each -> hasNewRows(each) == isNew).toList();
    return chosen.isEmpty()
        ? List.of()
        : List.of(RelationSource.OfTable.whole(Table.union(chosen), Optional.empty()));
  }

  private Stream<Table> segmentsOf(RelationStats input) {
    return Lists.ofKind(
            RelationSource.OfTable.class,
            Lists.concat(input.rowSources(), Tombstones.of(input, context)))
        .stream()
        .flatMap(each -> each.segments().stream());
  }

  private boolean hasNewRows(Table segment) {
    Table.Span span = segment.span().orElseThrow();
    return span.lastVersion() > versions.applyAsLong(span.relation());
  }
}
