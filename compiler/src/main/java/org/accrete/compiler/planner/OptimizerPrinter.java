package org.accrete.compiler.planner;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.planner.analysis.ExpensiveShapes;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.ProgramPrinter;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;

/** Writes out what each pass did to a program, and what is still expensive in it. */
record OptimizerPrinter(Program program, LogicalPlan plan) {
  /** The rules that each pass removed are marked "-", and those that it added "+". */
  String passes() {
    StringBuilder text = new StringBuilder();
    Set<String> idle = new LinkedHashSet<>();
    plan.applications().forEach(application -> idle.add(application.pass()));
    for (Optimizer.Application application : plan.applications()) {
      List<String> before = lines(application.before());
      List<String> after = lines(application.after());
      List<String> removed = Lists.without(before, Set.copyOf(after));
      List<String> added = Lists.without(after, Set.copyOf(before));
      if (!removed.isEmpty() || !added.isEmpty()) {
        idle.remove(application.pass());
        text.append("\npass ").append(application.pass()).append(":\n");
        removed.forEach(line -> text.append("  - ").append(line).append('\n'));
        added.forEach(line -> text.append("  + ").append(line).append('\n'));
      }
    }
    List<String> off =
        Optimizer.PASSES.stream()
            .map(Pass::name)
            .distinct()
            .filter(program.disabledPasses()::contains)
            .toList();
    return text
        + (idle.isEmpty() ? "" : "\npasses that changed nothing: " + String.join(", ", idle) + "\n")
        + (off.isEmpty() ? "" : "passes switched off: " + String.join(", ", off) + "\n");
  }

  String warnings() {
    StringBuilder text = new StringBuilder();
    for (ExpensiveShapes.Finding finding : plan.expensiveShapes()) {
      Rule rule = program.rules().get(finding.rule());
      text.append(
          "\nexpensive: line %d is %s: %s\n  %s\n"
              .formatted(rule.position().line(), finding.shape(), finding.advice(), rule.text()));
    }
    for (int number : plan.rulesToCheck()) {
      Rule rule = program.rules().get(number);
      text.append(
          "\nnote: line %d may fail on these inputs, and is evaluated once more as written to find out.\n"
              .formatted(rule.position().line()));
    }
    return text.toString();
  }

  private List<String> lines(LogicalProgram version) {
    return new ProgramPrinter(plan.statistics()::arity).print(version).lines().toList();
  }
}
