package org.accrete.compiler.planner;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;

/** What a query should do now. */
public sealed interface NextAction {
  /**
   * Run this stage, add what it seals and the errors it reports to the context, and ask again.
   *
   * @param unneededTables the names of this query's tables that neither this stage nor a later one
   *     reads
   * @param cachedTables the names of cached tables that the plan rests on, besides those it reads
   */
  record Run(
      StagePlan stage, StateEstimate state, List<String> unneededTables, List<String> cachedTables)
      implements NextAction {}

  /**
   * The query is complete.
   *
   * @param answers by output or counted relation, a table of this query's own that holds each row
   *     exactly once, with columns in the order declared
   * @param changes what to store, if the query saves its outputs: those first, in their order. A
   *     refresh has only these.
   * @param notes for a refresh, what it had to compute whole, and why
   */
  record Done(Map<String, Table> answers, List<SavedChange> changes, List<String> notes)
      implements NextAction {
    public Done(Map<String, Table> answers) {
      this(answers, List.of(), List.of());
    }

    /** Those that must be safe before the query is called complete. */
    public List<Table> tables() {
      return Stream.concat(answers.values().stream(), changes.stream().flatMap(SavedChange::tables))
          .toList();
    }
  }

  /** A rule could not be computed on final values. */
  record Fail(String reason) implements NextAction {}
}
