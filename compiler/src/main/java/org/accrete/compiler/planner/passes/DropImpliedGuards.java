package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.LogicalProgram.Stratum;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Lets two recursions that walk the same links run side by side, so that a query waits for their
 * hops once and not twice. The first has a <em>guard</em>, which says what has been reached, and
 * keeps the links that it followed:
 *
 * <pre>
 * seen(x) :- start(x).      seen(y) :- step(_, y).       step(x, y) :- seen(x), link(x, y).
 * path(x, x) :- start(x).   path(s, y) :- path(s, x), step(x, y).
 * </pre>
 *
 * If the second provably asks only for what passes the guard, it reads the links themselves. If the
 * first is then just the second with fewer columns, it is read from that, and not derived.
 */
final class DropImpliedGuards implements Pass {
  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    List<Stratum> recursions =
        program.strata().stream().filter(each -> each.isRecursive() && each.isPlain()).toList();
    List<Definition> changed = new ArrayList<>();
    List<Definition> projections = new ArrayList<>();
    for (Stratum second : recursions) {
      if (second.definitions().size() == 1) {
        Definition reader = second.definitions().getFirst();
        List<Stratum> others = Lists.minus(recursions, second);
        Definition direct =
            reader.rewriteClauses(
                clause -> List.of(rewrite(clause, reader, others, program, statistics)));
        if (!direct.equals(reader)) {
          changed.add(direct);
          others.forEach(
              first -> asProjection(first, direct, statistics).ifPresent(projections::add));
        }
      }
    }
    return program.with(Lists.concat(changed, projections));
  }

  /**
   * The first recursion as some of the second's columns, if it derives those by the same clauses.
   */
  private static Optional<Definition> asProjection(
      Stratum first, Definition second, ProgramStatistics statistics) {
    Definition guard = first.definitions().getFirst();
    List<Integer> columns =
        Lists.without(second.keyColumns(), new Stratum(List.of(second)).invariantColumns());
    if (first.definitions().size() > 1
        || columns.size() == second.types().size()
        || guard.merge() != Merge.SET
        || second.merge() != Merge.SET
        || statistics.mayFail(guard)) {
      return Optional.empty();
    }
    List<Clause> projected =
        second.clauses().stream().map(clause -> project(clause, columns, guard.name())).toList();
    if (!CanonicalForm.of(projected).equals(CanonicalForm.of(guard.clauses()))) {
      return Optional.empty();
    }
    Clause copy = Clause.copying(guard.name(), second.name(), second.types());
    return Optional.of(guard.with(List.of(copy.deriving(guard.name(), copy.head().at(columns)))));
  }

  /** A recursive atom keeps its name if the clause needs any other of its columns. */
  private static Clause project(Clause clause, List<Integer> columns, String name) {
    Clause narrow = clause.deriving(name, clause.head().at(columns)).withoutUnusedColumns();
    List<Goal> body = new ArrayList<>(narrow.body());
    for (Goal.Match own : narrow.matches(List.of(clause.head().relation()))) {
      Atom atom = own.atom();
      if (columns.containsAll(atom.columns())) {
        Atom renamed = new Atom(name, Lists.positions(columns, atom.columns()), atom.variables());
        body.set(body.indexOf(own), new Goal.Match(renamed));
      }
    }
    return narrow.with(narrow.head(), body);
  }

  private static Clause rewrite(
      Clause clause,
      Definition reader,
      List<Stratum> others,
      LogicalProgram program,
      ProgramStatistics statistics) {
    List<String> derived =
        Lists.minus(clause.relationsRead(), reader.name()).stream()
            .filter(name -> program.find(name).isPresent())
            .toList();
    for (Stratum first : others) {
      for (Goal.Match use : clause.matches(derived)) {
        Definition steps = program.definition(use.atom().relation());
        Optional<Goal.Match> guard =
            guardOf(steps, first)
                .filter(each ->
                    !statistics.mayFail(steps)
                        && isImplied(each.atom(), use.atom(), steps, first, clause, reader));
        if (guard.isPresent()) {
          Clause step = steps.clauses().getFirst();
          Definition links =
              steps.with(List.of(step.with(step.head(), Lists.minus(step.body(), guard.get()))));
          return Normalize.normalize(
              InlineRelations.inline(clause, use, links).getFirst(), statistics);
        }
      }
    }
    return clause;
  }

  /** The guard, if the relation is a filter of one finished relation and nothing else. */
  private static Optional<Goal.Match> guardOf(Definition steps, Stratum first) {
    if (steps.merge() != Merge.SET
        || !(steps.method() instanceof Definition.Fixpoint)
        || steps.clauses().size() != 1) {
      return Optional.empty();
    }
    Clause step = steps.clauses().getFirst();
    List<Goal.Match> guards = step.matches(first.names());
    if (guards.size() != 1) {
      return Optional.empty();
    }
    Atom guard = guards.getFirst().atom();
    Clause unguarded = step.with(step.head(), Lists.minus(step.body(), guards.getFirst()));
    return Optional.of(guards.getFirst())
        .filter(_ ->
            unguarded.isFilter()
                && first.definition(guard.relation()).merge() == Merge.SET
                && unguarded.atoms().getFirst().variables().containsAll(guard.variables())
                && step.head().variables().containsAll(guard.variables()));
  }

  /** Whether the guard's arguments come from columns of the reader that always pass it. */
  private static boolean isImplied(
      Atom guard, Atom use, Definition steps, Stratum first, Clause clause, Definition reader) {
    List<Integer> inUse = steps.clauses().getFirst().head().columnsOf(guard.variables());
    if (!use.columns().containsAll(inUse)) {
      return false;
    }
    List<Register> asked = use.at(inUse);
    return clause.matches(List.of(reader.name())).stream()
        .map(Goal.Match::atom)
        .filter(own -> own.variables().containsAll(asked))
        .map(own -> own.columnsOf(asked))
        .anyMatch(columns ->
            reader.keyColumns().containsAll(columns)
                && reader.clauses().stream()
                    .allMatch(each ->
                        derivesOnlyGuarded(
                            each, columns, guard, first.definition(guard.relation()), steps)));
  }

  /**
   * The step of the induction: the body passes the columns on, or has what the guard is made from.
   */
  private static boolean derivesOnlyGuarded(
      Clause clause, List<Integer> columns, Atom guard, Definition guarded, Definition steps) {
    List<Register> values = clause.head().at(columns);
    List<Atom> sufficient =
        new ArrayList<>(List.of(new Atom(clause.head().relation(), columns, values)));
    for (Clause source : guarded.clauses()) {
      List<Register> given = source.head().at(guard.columns());
      source
          .projected()
          .filter(_ -> !Lists.hasRepeats(given))
          .map(atom -> atom.only(given::contains).rename(each -> values.get(given.indexOf(each))))
          .ifPresent(sufficient::add);
    }
    return clause.atoms().stream()
        .anyMatch(atom ->
            sufficient.stream().anyMatch(atom::implies)
                || (atom.relation().equals(steps.name())
                    && atom.variables().containsAll(values)
                    && feedsGuard(
                        steps.clauses().getFirst(), atom.columnsOf(values), guard, guarded)));
  }

  /** Whether the guard is made from these columns of the step, by an inlined copy of its clause. */
  private static boolean feedsGuard(
      Clause step, List<Integer> columns, Atom guard, Definition guarded) {
    String projection = CanonicalForm.of(step.deriving("", step.head().at(columns)));
    return guarded.clauses().stream()
        .map(source -> source.deriving("", source.head().at(guard.columns())))
        .anyMatch(source -> CanonicalForm.of(source).equals(projection));
  }
}
