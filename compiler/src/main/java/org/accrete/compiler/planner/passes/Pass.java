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
   * Whether a clause that it changes still has every binding in which an operation fails. The
   * {@link Optimizer} then checks the rule only if the operation itself is no longer evaluated.
   *
   * <p>A pass that says so needs a proof in {@code journal/bugs/exempt-passes.md}, and programs in
   * {@code InjectedErrorsTest}.
   */
  default boolean preservesErrors() {
    return false;
  }
}
