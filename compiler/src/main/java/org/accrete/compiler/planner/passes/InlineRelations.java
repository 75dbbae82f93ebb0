package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store;
import org.accrete.core.query.Cancellation;

/**
 * Replaces an atom by the bodies of its relation's clauses, where deriving the relation first would
 * be wasted work.
 *
 * <p>Outside a recursion that is a relation that only renames another's columns; a filter of a
 * large input, for a reader that starts from few rows and can look them up in the input's index; a
 * relation whose readers join nothing; and a large join that is read once. Small results are left
 * to be derived, since they cost little and their real sizes help to plan what follows. Within a
 * recursion, see {@link RecursiveInlining}.
 */
final class InlineRelations implements Pass {

  /** A join that yields under this fraction of its input, or of its bindings, is worth storing. */
  private static final double REDUCTION = 0.25;

  /** Storing a row costs as much as reading this many. */
  private static final int SCANS_PER_STORE = 16;

  static final int MOST_CLAUSES = 16;
  static final int MOST_GOALS = 24;

  /** Of two clauses that it joins, at most one may fail, and the result has that one's number. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram written, ProgramStatistics statistics) {
    LogicalProgram program = withoutProjections(written, statistics);
    Sweep sweep = new Sweep(program, statistics);
    return program.with(
        program.strata().stream().flatMap(each -> sweep.rewrite(each).stream()).toList());
  }

  /** One clause for each of the relation's, with its body in the atom's place. */
  static List<Clause> inline(Clause reader, Goal.Match use, Definition relation) {
    List<Goal> rest = Lists.minus(reader.body(), use);
    return relation.clauses().stream()
        .map(clause -> Lists.concat(clause.inPlaceOf(use.atom(), reader.variables()), rest))
        .map(body -> reader.with(reader.head(), body).unified().withoutUnusedColumns())
        .toList();
  }

  /** Comes first, so that the readers of a projection count as those of the relation beneath. */
  private static LogicalProgram withoutProjections(
      LogicalProgram program, ProgramStatistics statistics) {
    Map<String, Clause> projections = new HashMap<>();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      for (Definition relation : stratum.definitions()) {
        changed.add(
            relation.rewriteClauses(clause -> {
              List<Goal> body =
                  clause.body().stream().map(goal -> renamed(goal, projections)).toList();
              return List.of(
                  body.equals(clause.body())
                      ? clause
                      : Normalize.normalize(clause.with(clause.head(), body), statistics));
            }));
      }
      Definition last = changed.getLast();
      if (!stratum.isRecursive() && last.isPlainSet() && last.clauses().size() == 1) {
        Optional.of(last.clauses().getFirst())
            .filter(clause ->
                clause.projected().isPresent() && !Lists.hasRepeats(clause.head().variables()))
            .ifPresent(clause -> projections.put(last.name(), clause));
      }
    }
    return program.with(changed);
  }

  /** The goal on the relation beneath, if it reads one that only picks columns of that. */
  private static Goal renamed(Goal goal, Map<String, Clause> projections) {
    Clause clause = goal.relation().map(projections::get).orElse(null);
    if (clause == null) {
      return goal;
    }
    Atom use = goal.tableAtom().orElseThrow();
    List<Register> head = clause.head().variables();
    Atom beneath =
        clause
            .projected()
            .orElseThrow()
            .only(variable -> use.columns().contains(head.indexOf(variable)))
            .rename(variable -> use.at(head.indexOf(variable)));
    return goal instanceof Goal.Match ? new Goal.Match(beneath) : new Goal.Absent(beneath);
  }

  /** Goes through the strata from the inputs up, so that what it inlines is already rewritten. */
  private static final class Sweep {
    private final ProgramStatistics statistics;
    private final Map<String, Integer> uses = new HashMap<>();

    /** Those of the uses that are in a clause which joins nothing. */
    private final Map<String, Integer> scans = new HashMap<>();

    private final Map<String, Definition> inlinable = new HashMap<>();

    Sweep(LogicalProgram program, ProgramStatistics statistics) {
      this.statistics = statistics;
      for (Definition definition : program.needed()) {
        definition.clauses().stream()
            .flatMap(clause -> clause.body().stream())
            .flatMap(Goal::relationsRead)
            .forEach(name -> uses.merge(name, 1, Integer::sum));
        definition.clauses().stream()
            .filter(Clause::isFilter)
            .forEach(clause -> scans.merge(clause.relationsRead().getFirst(), 1, Integer::sum));
      }
    }

    List<Definition> rewrite(LogicalProgram.Stratum stratum) {
      Cancellation.check();
      List<Definition> rewritten =
          stratum.definitions().stream()
              .map(each -> each.rewriteClauses(clause -> rewrite(clause, stratum)))
              .toList();
      Definition first = rewritten.getFirst();
      if (stratum.isRecursive()) {
        return stratum.isPlain()
            ? new RecursiveInlining(rewritten, uses, statistics).result()
            : rewritten;
      } else if (first.form() instanceof Definition.Free
          && stratum.isPlain()
          && first.merge() != Store.Merge.COUNT
          && !statistics.mayFail(first)) {
        inlinable.put(first.name(), first);
      }
      return rewritten;
    }

    private List<Clause> rewrite(Clause reader, LogicalProgram.Stratum stratum) {
      List<Clause> clauses = List.of(reader);
      for (Goal.Match use : reader.matches(inlinable.keySet())) {
        Definition relation = Objects.requireNonNull(inlinable.get(use.atom().relation()));
        if (clauses.size() * relation.clauses().size() <= MOST_CLAUSES
            && pays(relation, reader, stratum)
            && (!stratum.isRecursive(reader) || isLookedUp(relation, use, reader))) {
          clauses =
              clauses.stream().flatMap(clause -> inlineFirst(clause, relation).stream()).toList();
        }
      }
      return clauses.equals(List.of(reader))
          ? clauses
          : clauses.stream().map(clause -> Normalize.normalize(clause, statistics)).toList();
    }

    private static List<Clause> inlineFirst(Clause clause, Definition relation) {
      return clause.body().size() > MOST_GOALS
          ? List.of(clause)
          : inline(clause, clause.matches(List.of(relation.name())).getFirst(), relation);
    }

    private static boolean isLookedUp(Definition relation, Goal.Match use, Clause reader) {
      List<Register> given = Goal.boundBy(Goal.evaluable(Lists.minus(reader.body(), use)));
      List<Integer> columns = use.atom().only(given::contains).columns();
      return relation.clauses().stream().allMatch(clause -> clause.isLookedUpBy(columns));
    }

    private boolean pays(Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
      if (!relation.isPlainSet()) {
        return isOnlyScanned(relation, reader, stratum)
            && onlyMergesAgain(relation, reader, stratum);
      }
      return isFilterReadForFewRows(relation, reader, stratum)
          || isLargeJoinReadOnce(relation, reader, stratum)
          || isOnlyScanned(relation, reader, stratum);
    }

    /** The least of several least values is the least of all that were offered for them. */
    private static boolean onlyMergesAgain(
        Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
      Atom use = reader.atoms().getFirst();
      int last = relation.types().size() - 1;
      return stratum.definitions().getFirst().merge() == relation.merge()
          && use.has(last, reader.head().variables().getLast())
          && reader.uses().getOrDefault(use.at(last), 0) == 2;
    }

    /**
     * A reader that joins nothing can take the rows where they are made, however many clauses make
     * them. Several such readers each repeat a filter, unless few rows pass it.
     */
    private boolean isOnlyScanned(
        Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
      int readers = uses.getOrDefault(relation.name(), 0);
      return !stratum.isRecursive()
          && reader.isFilter()
          && scans.getOrDefault(relation.name(), 0) == readers
          && relation.clauses().stream()
              .allMatch(clause -> clause.body().size() + reader.body().size() <= MOST_GOALS)
          && (readers == 1
              || (relation.clauses().stream().allMatch(Clause::isFilter)
                  && (readers - 1) * statistics.largest(relation.relationsRead())
                      < SCANS_PER_STORE * statistics.rows(relation.name())));
    }

    private boolean isFilterReadForFewRows(
        Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
      if (!relation.clauses().stream().allMatch(Clause::isFilter)
          || relation.clauses().stream().allMatch(clause -> clause.projected().isPresent())) {
        return false;
      }
      double start =
          stratum.isRecursive(reader)
              ? statistics.seeds(stratum)
              : reader.atoms().stream()
                  .filter(atom -> !atom.relation().equals(relation.name()))
                  .mapToDouble(atom -> statistics.rows(atom.relation()))
                  .min()
                  .orElse(Double.POSITIVE_INFINITY);
      double fewest = start * statistics.thresholds().requiredRatio(Heuristics.LOOKUP_RATIO);
      return relation.relationsRead().stream()
          .allMatch(name ->
              statistics
                  .input(name)
                  .filter(input -> input.isShared() && input.rows() > fewest)
                  .isPresent());
    }

    /**
     * A join that multiplies its input counts as large, since what a recursion derives may be far
     * more than estimated. A recursion would repeat the join for each fact, so it takes only such
     * joins as {@link HoistInvariantJoins} can take out again.
     */
    private boolean isLargeJoinReadOnce(
        Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
      if (uses.getOrDefault(relation.name(), 0) != 1 || relation.clauses().size() != 1) {
        return false;
      }
      Clause clause = relation.clauses().getFirst();
      int growing = reader.matches(stratum.names()).size();
      double rows = statistics.rows(relation.name());
      return (growing == 0
              || (growing == 1
                  && clause.relationsRead().stream().allMatch(statistics::isLargeInput)))
          && (rows > statistics.thresholds().largeRows()
              || rows * REDUCTION > statistics.largest(clause.relationsRead()))
          && rows >= REDUCTION * statistics.largest(clause.relationsRead())
          && rows >= REDUCTION * statistics.estimate(clause.body()).rows();
    }
  }
}
