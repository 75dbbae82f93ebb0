package org.accrete.compiler.planner.passes;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Runs the passes, and sees to it that none of them changes whether a query fails.
 *
 * <p>The engine reports an evaluation error when a clause meets one. A clause that a pass has
 * changed or left out may never meet the error that the rule as written has. So after each pass,
 * every such rule is noted, unless the inputs' bounds prove that it cannot fail, and the query is
 * not complete until each noted rule has been checked as written.
 */
public final class Optimizer {
  private static final Pass INLINE = new InlineRelations();

  private static final Pass COMPONENTS = new MatchComponents();
  private static final Pass NARROW = new RemoveUnusedColumns();

  /**
   * Three run again, since the passes between propagate labels, leave relations that only copy, and
   * turn counts into sets.
   */
  public static final List<Pass> PASSES =
      List.of(
          new Normalize(),
          new RemoveConstantColumns(),
          new CompareWithExtremes(),
          INLINE,
          new DropContradictions(),
          new CorrelateCounts(),
          new DropRestatedGroups(),
          new SolveJoinKeys(),
          new IsolateExistenceTests(),
          new ShareIntersections(),
          new LinearizeClosures(),
          COMPONENTS,
          new MagicSets(),
          new PushDownFilters(),
          new PushDownExtremes(),
          COMPONENTS,
          NARROW,
          new SortForNearest(),
          new SpeculativeTop1(),
          new HoistInvariantJoins(),
          new MaterializeViews(),
          INLINE,
          NARROW,
          new DropImpliedGuards(),
          new BinRangeJoins());

  /** What one pass made of the program. */
  public record Application(String pass, LogicalProgram before, LogicalProgram after) {}

  /**
   * The optimised program, and how it came about.
   *
   * @param rulesToCheck the numbers of the rules whose errors the program may not meet
   */
  public record Result(
      LogicalProgram program, SortedSet<Integer> rulesToCheck, List<Application> applications) {}

  /** A goal that can fail, whatever its variables and relations are called. */
  private record Operation(int rule, Goal shape) {
    static Stream<Operation> fallibleIn(Clause clause) {
      return clause.body().stream()
          .filter(Goal::canFail)
          .map(goal -> goal.rename(variable -> new Register(0, variable.type())))
          .map(goal -> new Operation(clause.rule(), goal.onRelation(_ -> "")));
    }
  }

  private Optimizer() {}

  public static Result optimize(
      LogicalProgram lowered, ProgramStatistics statistics, List<Pass> passes) {
    LogicalProgram program = lowered;
    SortedSet<Integer> rulesToCheck = new TreeSet<>();
    List<Application> applications = new ArrayList<>();
    for (Pass pass : passes) {
      Cancellation.check();
      LogicalProgram before = program;
      program = pass.apply(before, statistics);
      applications.add(new Application(pass.name(), before, program));
      if (!program.equals(before)) {
        statistics.update(program);
        rulesToCheck.addAll(rulesWhoseErrorsMayBeMissed(before, program, pass, statistics));
      }
    }
    return new Result(program, rulesToCheck, applications);
  }

  /** The passes, but for those named. */
  public static List<Pass> passesWithout(Collection<String> names) {
    return PASSES.stream().filter(pass -> !names.contains(pass.name())).toList();
  }

  private static List<Integer> rulesWhoseErrorsMayBeMissed(
      LogicalProgram before, LogicalProgram after, Pass pass, ProgramStatistics statistics) {
    Set<Clause> remaining = evaluatedClauses(after).collect(toSet());
    Set<Operation> reached =
        pass.preservesErrors()
            ? remaining.stream().flatMap(Operation::fallibleIn).collect(toSet())
            : Set.of();
    return evaluatedClauses(before)
        .filter(clause -> clause.rule() != Clause.NO_RULE && !remaining.contains(clause))
        .filter(clause -> !Operation.fallibleIn(clause).allMatch(reached::contains))
        .filter(statistics::mayFail)
        .map(Clause::rule)
        .toList();
  }

  /** The components operator may or may not fall back on its clauses. */
  private static Stream<Clause> evaluatedClauses(LogicalProgram program) {
    Set<String> derived = new CertainRelations(program).from(program.answers());
    return program.needed().stream()
        .filter(definition -> derived.contains(definition.name()))
        .filter(definition -> !(definition.method() instanceof Definition.Components))
        .flatMap(definition -> definition.clauses().stream());
  }
}
