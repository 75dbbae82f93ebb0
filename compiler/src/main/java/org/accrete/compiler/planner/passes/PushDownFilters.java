package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.passes.MagicSets.Use;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Copies the tests that a relation's only reader makes on it into the relation's own clauses, so
 * that rows which would fail them are never joined. In a recursion that is sound for the columns
 * that are passed on unchanged, and only the clauses that start it need the tests.
 */
final class PushDownFilters implements Pass {
  /** From the answers down, so that a test may pass through several relations. */
  @Override
  public LogicalProgram apply(LogicalProgram original, ProgramStatistics statistics) {
    LogicalProgram program = original;
    Map<String, List<Use>> uses = Use.allIn(program);
    for (LogicalProgram.Stratum stratum : original.strata().reversed()) {
      Cancellation.check();
      Definition relation = stratum.definitions().getFirst();
      List<Use> outside = Use.fromOutside(stratum, uses);
      List<Goal> tests =
          outside.size() == 1 && qualifies(stratum, statistics)
              ? testsOn(outside.getFirst(), stratum, statistics)
              : List.of();
      if (!tests.isEmpty()) {
        program =
            push(
                program,
                relation,
                outside.getFirst(),
                passedOn(outside.getFirst(), stratum),
                tests);
        statistics.update(program);
        uses = Use.allIn(program);
      }
    }
    return program;
  }

  /** Without a join, there is no work to be saved. */
  private static boolean qualifies(LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    Definition relation = stratum.definitions().getFirst();
    return stratum.isPlain()
        && relation.form() instanceof Definition.Free
        && relation.clauses().stream().anyMatch(clause -> clause.joins() > 1)
        && !statistics.mayFail(relation);
  }

  /** None for a recursive reader, since what that reads may be cached if it has no tests. */
  private static List<Goal> testsOn(
      Use use, LogicalProgram.Stratum read, ProgramStatistics statistics) {
    if (!(use.goal() instanceof Goal.Match)
        || use.stratum().isRecursive()
        || statistics.mayFail(use.clause())) {
      return List.of();
    }
    List<Register> passedOn = passedOn(use, read).variables();
    return use.clause().body().stream()
        .filter(goal -> goal instanceof Goal.Test || goal instanceof Goal.Define)
        .filter(goal -> !goal.reads().isEmpty() && passedOn.containsAll(goal.variables()))
        .filter(goal -> !statistics.bounds(List.of(use.goal(), goal)).mayFail())
        .toList();
  }

  /** The reader's atom, with only the columns that can be tested at the start. */
  private static Atom passedOn(Use use, LogicalProgram.Stratum read) {
    Atom atom = use.atom();
    List<Integer> columns =
        atom.columns().stream().filter(read.invariantColumns()::contains).toList();
    return new Atom(atom.relation(), columns, atom.at(columns));
  }

  private static LogicalProgram push(
      LogicalProgram program, Definition relation, Use use, Atom passedOn, List<Goal> tests) {
    RelationNames names = program.newNames();
    String name = names.next("filtered %s", relation.name());
    Definition filtered =
        relation
            .renamedTo(name, relation.clauses())
            .rewriteClauses(clause ->
                List.of(
                    clause.relationsRead().contains(relation.name())
                        ? clause.onRelations(read -> read.equals(relation.name()) ? name : read)
                        : withTests(clause, passedOn, tests)));
    Definition reader =
        use.reader()
            .rewriteClauses(clause ->
                List.of(clause.onRelations(read -> read.equals(relation.name()) ? name : read)));
    return program.with(List.of(filtered, reader));
  }

  private static Clause withTests(Clause clause, Atom use, List<Goal> tests) {
    return clause.with(
        clause.head(),
        Lists.concat(
            clause.body(),
            tests.stream()
                .map(test ->
                    test.rename(
                        variable -> clause.head().at(use.columnsOf(List.of(variable)).getFirst())))
                .toList()));
  }
}
