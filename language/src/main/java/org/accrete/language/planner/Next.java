package org.accrete.language.planner;

import java.util.List;
import java.util.Map;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Table;

/** What a query should do now. */
public sealed interface Next {
  /**
   * Run this stage, add what it seals and the faults it reports to the situation, and ask again.
   *
   * @param spent the names of this query's tables that neither this stage nor a later one reads
   */
  record Run(StagePlan stage, List<String> spent) implements Next {}

  /**
   * The query is complete.
   *
   * @param answers by output or counted relation, a table of this query's own that holds each row
   *     exactly once, with columns in the order declared
   */
  record Done(Map<String, Table> answers) implements Next {}

  /** A rule could not be computed on final values. */
  record Fail(String reason) implements Next {}
}
