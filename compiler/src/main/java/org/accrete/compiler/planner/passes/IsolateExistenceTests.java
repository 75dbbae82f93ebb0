package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Moves a part of a body that shares no variable with the head or the rest into a relation with no
 * columns. It then holds or does not, once, where it would have multiplied the rest of the join by
 * its number of solutions.
 */
final class IsolateExistenceTests implements Pass {
  /** What may fail stays where it is, and meets the same bindings but for repeats. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (stratum.isPlain() || !stratum.isRecursive()) {
        for (Definition definition : stratum.definitions()) {
          Definition rewritten =
              definition.rewriteClauses(
                  clause -> List.of(isolate(clause, names, changed, statistics)));
          changed.add(rewritten);
        }
      }
    }
    return program.with(changed);
  }

  /** A part that may fail stays: as a relation it would be empty where it should fail. */
  private static Clause isolate(
      Clause clause, RelationNames names, List<Definition> added, ProgramStatistics statistics) {
    if (clause.joins() < 2) {
      return clause;
    }
    List<Goal> body = clause.body();
    for (List<Goal> part : Goal.connectedParts(clause.body())) {
      List<Register> variables = Goal.boundBy(part);
      if (part.stream().anyMatch(Goal::multiplies)
          && !variables.isEmpty()
          && part.size() < clause.body().size()
          && Collections.disjoint(variables, clause.head().variables())
          && !statistics.bounds(part).mayFail()) {
        Atom holds = Atom.of(names.next("condition of %s", clause.head().relation()));
        added.add(Definition.of(Merge.SET, List.of(clause.with(holds, part))));
        body = Lists.plus(Lists.without(body, part), new Goal.Match(holds));
      }
    }
    return clause.with(clause.head(), body);
  }
}
