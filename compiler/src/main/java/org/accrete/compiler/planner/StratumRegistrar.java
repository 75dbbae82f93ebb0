package org.accrete.compiler.planner;

import org.accrete.compiler.planner.components.ComponentsOperator;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.order.QuantilePlanner;
import org.accrete.compiler.planner.order.RunningTotalPlanner;
import org.accrete.compiler.planner.worklist.ReductionPlanner;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;

/**
 * Tells the worklist how to derive each stratum of a logical program, by the method that it names.
 */
final class StratumRegistrar {
  private StratumRegistrar() {}

  static void enter(LogicalProgram program, Worklist worklist) {
    program.allStrata().forEach(stratum -> enter(stratum, worklist));
  }

  static void enter(LogicalProgram.Stratum stratum, Worklist worklist) {
    Definition first = stratum.definitions().getFirst();
    if (first.method() instanceof Definition.Components operator) {
      worklist.defineLater(first.name(), new ComponentsOperator(worklist, first, operator)::define);
    } else if (stratum.isRecursive() && stratum.hasRounds()) {
      stratum
          .names()
          .forEach(name ->
              worklist.defineLater(
                  name, () -> new RoundBasedRecursion(worklist, stratum).define()));
    } else if (first.method() instanceof Definition.GroupBy(int columns, var function, var type)) {
      Definition rows = first.by(new Definition.Fixpoint());
      worklist.defineOnceInputsExist(
          first, () -> new ReductionPlanner(rows, columns, worklist).define(function, type));
    } else if (first.method() instanceof Definition.Quantile quantile) {
      worklist.defineOnceInputsExist(
          first, () -> QuantilePlanner.define(first, quantile, worklist));
    } else if (first.method() instanceof Definition.RunningTotal total) {
      worklist.defineOnceInputsExist(
          first, () -> RunningTotalPlanner.define(first, total, worklist));
    } else if (first.merge() == Merge.COUNT
        && !stratum.isRecursive()
        && !first.clauses().isEmpty()) {
      worklist.defineOnceInputsExist(
          first, () -> worklist.define(ReductionPlanner.spreadCount(first, worklist)));
    } else {
      worklist.define(stratum.definitions());
    }
  }
}
