package org.accrete.compiler.planner;

import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.lowering.ErrorCheck;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Rule;

/**
 * How far a check has got that may fail the query.
 *
 * @param failure why it does
 */
record CheckResult(boolean isFinished, Optional<String> failure) {
  static final CheckResult PENDING = new CheckResult(false, Optional.empty());
  static final CheckResult CLEARED = of(Optional.empty());

  static CheckResult of(Optional<String> failure) {
    return new CheckResult(true, failure);
  }

  /** Needs the rule's {@link ErrorCheck}. */
  static CheckResult ofRule(Rule rule, ProgramStatistics statistics, Worklist worklist) {
    LogicalProgram check = ErrorCheck.of(rule, statistics);
    StratumRegistrar.enter(check, worklist);
    return worklist
        .need(check.answers().getFirst())
        .map(stats -> of(ErrorCheck.verdict(rule, stats)))
        .orElse(PENDING);
  }
}
