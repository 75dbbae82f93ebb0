package org.accrete.core.plan;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.core.rows.Ordering;

/**
 * All strata of a small query, for one node to evaluate in memory. Every relation is a store, and
 * the rows of stored tables are fetched into stores as the pipelines ask for them. The plan holds
 * none of the facts that come with a query, so it serves for any others too.
 *
 * @param stage its pipelines start from one empty row or from fired facts, probe only stores, and
 *     have no exchange
 * @param levels for each pipeline; it starts once those of lower levels are at their fixpoint
 * @param given by relation, the store for the rows that come with the query
 * @param checks stores of which any row may fail the query, which this plan does not decide
 * @param answers by output or counted relation, its store
 * @param orders of the outputs that are sorted, and perhaps limited, once they are derived
 */
public record FusedPlan(
    StagePlan stage,
    List<Integer> levels,
    List<Fetch> fetches,
    List<Totals> totals,
    Map<String, Integer> given,
    List<Integer> checks,
    Map<String, Integer> answers,
    Map<String, Ordering> orders) {

  /** Tells its title from a stage's. */
  public static final String TITLE_ENDING = " (a small query)";

  /** How a store gets the rows of a stored table. */
  public sealed interface Fetch {
    int store();
  }

  /**
   * Every row, before any pipeline starts.
   *
   * @param tables the ids under which the catalogue lists the parts
   * @param columns for each of the store's columns, the table's
   */
  public record Whole(int store, List<Long> tables, List<Integer> columns) implements Fetch {}

  /**
   * A key's rows, before the store is first probed for it. Each of the store's lookups includes the
   * key. The key and the route name the table's columns.
   */
  public record ByKey(
      int store, List<Long> tables, List<Integer> columns, List<Integer> key, Route route)
      implements Fetch {}

  /** No index serves, so the plan cannot answer a query in which a row comes to probe the store. */
  public record Unindexed(int store) implements Fetch {}

  /**
   * Before a level begins, one store gets another's rows with their running totals, which start
   * from 0 in each of the window's groups.
   */
  public record Totals(int level, int rows, int results, Window.RunningTotal window) {}

  /** The ids of all the tables that it reads. */
  public List<Long> tables() {
    return fetches.stream()
        .flatMap(fetch ->
            switch (fetch) {
              case Whole whole -> whole.tables().stream();
              case ByKey byKey -> byKey.tables().stream();
              case Unindexed _ -> Stream.<Long>empty();
            })
        .distinct()
        .toList();
  }
}
