package org.accrete.compiler.planner.passes;

import java.util.Locale;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.LogicalProgram;

/**
 * One rewrite of a logical program. Every relation must keep its rows, taking a binding that meets
 * an evaluation error to derive nothing.
 *
 * <p>A pass need not reason about such errors to be right. If it changes or removes a clause that
 * may fail, the {@link Optimizer} has that rule checked separately. That can cost as much as the
 * rule itself, so most passes leave a clause alone if {@link ProgramStatistics#mayFail}.
 */
public interface Pass {
  /** What {@code explain} calls it, and how a program switches it off: {@code magic-sets}. */
  default String name() {
    return getClass()
        .getSimpleName()
        .replaceAll("(?<=.)(?=[A-Z0-9])", "-")
        .toLowerCase(Locale.ROOT);
  }

  /** The statistics cover every relation of the program. */
  LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics);

  /**
   * A promise that as long as a rule keeps any clause, each binding that fails in the rule still
   * reaches the failing operation, in a clause that carries the rule's number.
   */
  default boolean preservesErrors() {
    return false;
  }
}
