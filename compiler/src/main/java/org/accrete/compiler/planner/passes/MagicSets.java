package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Derives only the part of a relation that is asked for, as when the ancestors of every halo are
 * defined and those of a few galaxies are read.
 *
 * <p>If every atom that reads a stratum can be given a few values for some column, its {@link
 * Demand}, then each gets a {@link RestrictedCopy} of the stratum, and the stratum itself is no
 * longer needed. A copy has one reader, so it cannot put a negation or an aggregate on a cycle. The
 * strata are taken from the answers down, so that a copy's demand restricts what the copy reads.
 *
 * <p>A recursion within a larger one, such as a closure of links that depend on what is read from
 * it, is then treated as a stratum of its own. That is sound because all of them only gain rows.
 */
final class MagicSets implements Pass {
  /** Bounds the growth of the program, since each copy of a stratum reads those beneath it. */
  private static final int MOST_COPIES = 32;

  /** It restricts no stratum that may fail, and a reader finds every row that it found before. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram original, ProgramStatistics statistics) {
    LogicalProgram program = original;
    Map<String, List<Use>> uses = Use.allIn(program);
    int copies = 0;
    for (List<String> names :
        original.strata().reversed().stream().flatMap(MagicSets::withInnerRecursions).toList()) {
      Cancellation.check();
      LogicalProgram.Stratum stratum =
          new LogicalProgram.Stratum(names.stream().map(program::definition).toList());
      List<Use> outside = Use.fromOutside(stratum, uses);
      if (!outside.isEmpty()
          && copies + outside.size() <= MOST_COPIES
          && canRestrict(stratum, outside, statistics)) {
        Optional<LogicalProgram> restricted = restrict(program, stratum, outside, statistics);
        if (restricted.isPresent()) {
          program = restricted.get();
          statistics.update(program);
          uses = Use.allIn(program);
          copies += outside.size();
        }
      }
    }
    return program;
  }

  private static Stream<List<String>> withInnerRecursions(LogicalProgram.Stratum stratum) {
    boolean hasInner =
        stratum.definitions().size() > 1
            && stratum.isPlain()
            && stratum.definitions().stream().allMatch(each -> each.merge() == Merge.SET);
    return Stream.concat(
        Stream.of(stratum.names()),
        stratum.definitions().stream()
            .filter(each -> hasInner && each.relationsRead().contains(each.name()))
            .map(each -> List.of(each.name())));
  }

  private static boolean canRestrict(
      LogicalProgram.Stratum stratum, List<Use> uses, ProgramStatistics statistics) {
    Definition first = stratum.definitions().getFirst();
    boolean isWork =
        stratum.isRecursive()
            || (Math.max(statistics.largest(stratum.inputs()), statistics.rows(first.name()))
                    > statistics.thresholds().largeRows()
                && !(first.isPlainSet()
                    && first.clauses().stream()
                        .allMatch(clause -> clause.projected().isPresent())));
    return isWork
        && (stratum.isPlain()
            || (first.method() instanceof Definition.GroupBy && !stratum.isRecursive()))
        && stratum.definitions().stream()
            .allMatch(each -> each.form() instanceof Definition.Free && !statistics.mayFail(each))
        && uses.stream().noneMatch(use -> use.reader().method() instanceof Definition.Components);
  }

  /** Empty unless every use has a demand that can be passed through the stratum. */
  private static Optional<LogicalProgram> restrict(
      LogicalProgram program,
      LogicalProgram.Stratum stratum,
      List<Use> uses,
      ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    Map<Clause, Map<Goal, String>> copies = new HashMap<>();
    for (Use use : uses) {
      Optional<RestrictedCopy> copy =
          Demand.of(use, stratum, statistics)
              .flatMap(demand -> RestrictedCopy.of(stratum, demand, names, statistics));
      if (copy.isEmpty()) {
        return Optional.empty();
      }
      changed.addAll(copy.get().definitions());
      copies.computeIfAbsent(use.clause(), _ -> new HashMap<>()).put(use.goal(), copy.get().name());
    }
    for (Definition reader : uses.stream().map(Use::reader).distinct().toList()) {
      changed.add(
          reader.rewriteClauses(
              clause -> List.of(reading(clause, copies.getOrDefault(clause, Map.of())))));
    }
    return Optional.of(program.with(changed));
  }

  private static Clause reading(Clause clause, Map<Goal, String> copies) {
    return clause.with(
        clause.head(),
        clause.body().stream()
            .map(goal -> goal.onRelation(name -> copies.getOrDefault(goal, name)))
            .toList());
  }

  /**
   * A goal that reads a relation, with where it stands.
   *
   * @param stratum the reader's
   */
  record Use(LogicalProgram.Stratum stratum, Definition reader, Clause clause, Goal goal) {
    Atom atom() {
      return goal.tableAtom().orElseThrow();
    }

    /** Whether it is one of the clause's own goals, and no operator stands in for the clause. */
    boolean isOrdinary() {
      return clause.body().contains(goal) && reader.operands().isEmpty();
    }

    static List<Use> fromOutside(LogicalProgram.Stratum stratum, Map<String, List<Use>> uses) {
      return stratum.names().stream()
          .flatMap(name -> uses.getOrDefault(name, List.of()).stream())
          .filter(use -> !stratum.contains(use.reader().name()))
          .toList();
    }

    /** By the relation read. What an operator or a subquery reads counts as read whole. */
    static Map<String, List<Use>> allIn(LogicalProgram program) {
      Map<String, List<Use>> uses = new HashMap<>();
      for (LogicalProgram.Stratum stratum : program.strata()) {
        for (Definition reader : stratum.definitions()) {
          for (Clause clause : reader.clauses()) {
            Stream<String> whole =
                Stream.concat(
                    reader.operands().stream(),
                    Lists.ofKind(Goal.Subquery.class, clause.body()).stream()
                        .flatMap(Goal::relationsRead));
            for (Goal goal : Lists.concat(clause.body(), whole.map(Goal::match).toList())) {
              goal.relation()
                  .ifPresent(name ->
                      uses.computeIfAbsent(name, _ -> new ArrayList<>())
                          .add(new Use(stratum, reader, clause, goal)));
            }
          }
        }
      }
      return uses;
    }
  }
}
