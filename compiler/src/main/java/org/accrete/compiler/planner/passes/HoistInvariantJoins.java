package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.analysis.Cardinality;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.analysis.SeedWeight;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Takes the join of large inputs out of a recursive clause, and does it once beforehand. As
 * written, each fact finds many rows of the first input, which are all exchanged to find about one
 * partner each; afterwards it finds the joined rows where it is. It also takes one index in place
 * of two.
 *
 * <p>If the relation counts, and the recursion only says which keys are wanted, then each key gets
 * all of its witnesses or none, and the counting is taken out too.
 *
 * <p>A recursion from a few seeds is left to look its rows up, unless the join is already cached. A
 * seed that has the rows of many keys, as a giant halo does, counts as that many.
 */
final class HoistInvariantJoins implements Pass {
  private static final int FEWEST_ROWS_A_FACT = 8;

  /** The join may be this many times as large as the input by which facts enter it. */
  private static final double MOST_GROWTH = 1.5;

  /** How far too large the estimate of a join with {@link LookupTables} that are derived may be. */
  private static final double ESTIMATE_MARGIN = 4;

  /**
   * A recursive clause in two parts.
   *
   * @param joined the goals on large inputs, with the arithmetic between their columns
   * @param key the variables that they share with the growing atom
   * @param entry the atom that has all of those
   */
  private record Split(Clause clause, List<Goal> joined, List<Register> key, Atom entry) {
    List<Goal> rest() {
      return Lists.without(clause.body(), joined);
    }

    /** The head's variables that come from the join. */
    List<Register> witnessRow() {
      return clause.head().variables().stream().filter(Goal.boundBy(joined)::contains).toList();
    }

    /** The same, with a copy for each further use that the head makes of a joined variable. */
    Split withoutRepeatsInHead() {
      List<Register> head = new ArrayList<>();
      List<Goal> copies = new ArrayList<>();
      for (Register variable : clause.head().variables()) {
        if (head.contains(variable) && Goal.boundBy(joined).contains(variable)) {
          head.add(clause.variables().named("copy", variable.type()));
          copies.add(new Goal.Define(head.getLast(), variable));
        } else {
          head.add(variable);
        }
      }
      Clause copying =
          clause.with(Atom.of(clause.head().relation(), head), Lists.concat(clause.body(), copies));
      return new Split(copying, Lists.concat(joined, copies), key, entry);
    }
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (stratum.isRecursive()
          && stratum.isPlain()
          && stratum.inputs().stream().anyMatch(statistics::isLargeInput)) {
        boolean isLookup = isLookup(stratum, statistics);
        for (Definition relation : stratum.definitions()) {
          Cancellation.check();
          List<Definition> hoisted = hoist(relation, stratum, names, statistics);
          if (!isLookup
              || Lists.minus(hoisted, hoisted.getLast()).stream()
                  .allMatch(join -> MaterializeViews.exists(join, program, statistics))) {
            changed.addAll(hoisted);
          }
        }
      }
    }
    return program.with(changed);
  }

  private static boolean isLookup(LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    double most = (double) statistics.thresholds().requiredRatio(Heuristics.LOOKUP_KEYS);
    if (statistics.seeds(stratum) > most) {
      return false;
    }
    SeedWeight seeds = new SeedWeight(stratum, statistics);
    return stratum.clauses().stream()
        .flatMap(clause -> split(clause, stratum, statistics).stream())
        .filter(split -> split.key().size() == 1)
        .allMatch(split ->
            seeds.inAverageKeys(
                    split.entry().relation(), split.entry().columnsOf(split.key()).getFirst())
                <= most);
  }

  /** The joins that are taken out, followed by the relation's new definition. */
  private static List<Definition> hoist(
      Definition relation,
      LogicalProgram.Stratum stratum,
      RelationNames names,
      ProgramStatistics statistics) {
    List<Split> splits =
        relation.clauses().stream()
            .flatMap(clause -> split(clause, stratum, statistics).stream())
            .toList();
    if (relation.merge() == Merge.COUNT && splits.size() == relation.clauses().size()) {
      List<Split> plain = splits.stream().map(Split::withoutRepeatsInHead).toList();
      if (areGuardedAlike(plain)) {
        return hoistCount(relation, plain, names.next("counts for %s", relation.name()));
      }
    }
    List<Definition> definitions = new ArrayList<>();
    List<Clause> clauses = new ArrayList<>(relation.clauses());
    for (Split split : splits) {
      Clause clause = split.clause();
      List<Register> others =
          Lists.without(clause.liveVariables(split.joined(), split.rest()), split.key());
      Atom row =
          Atom.of(names.next("join for %s", relation.name()), Lists.concat(split.key(), others));
      List<Integer> key = Lists.upTo(split.key().size());
      List<Long> hubs =
          statistics
              .input(split.entry().relation())
              .map(input -> input.hubs(split.entry().columnsOf(split.key())))
              .orElse(List.of());
      Route route =
          hubs.isEmpty() ? new Route.Hashed(key) : new Route.Sliced(key, hubs, row.columns());
      definitions.add(
          Definition.of(Merge.SET, List.of(clause.with(row, split.joined())))
              .as(new Definition.Keyed(new Seal.Temporary(), key.size(), route, Optional.empty())));
      clauses.set(
          clauses.indexOf(clause),
          clause.with(clause.head(), Lists.plus(split.rest(), new Goal.Match(row))));
    }
    return Lists.plus(definitions, relation.with(clauses));
  }

  private static Optional<Split> split(
      Clause clause, LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    List<Goal.Match> growing = clause.matches(stratum.names());
    List<Goal> atoms =
        clause.body().stream()
            .filter(goal -> goal.relation().filter(statistics::isLargeInput).isPresent())
            .toList();
    if (growing.size() != 1 || atoms.size() < 2 || statistics.mayFail(clause)) {
      return Optional.empty();
    }
    // Constants stay outside, or every value that anyone asked for would get a view of its own.
    List<Goal> tables = Lists.concat(atoms, LookupTables.in(clause, stratum.names(), statistics));
    List<Goal> keys =
        clause.body().stream()
            .filter(goal -> goal instanceof Goal.Define && !goal.reads().isEmpty())
            .filter(goal ->
                tables.stream().anyMatch(atom -> atom.variables().containsAll(goal.binds())))
            .toList();
    List<Goal> joined = Goal.evaluable(Lists.concat(tables, keys));
    List<Register> key =
        Goal.boundBy(joined).stream().filter(growing.getFirst().binds()::contains).toList();
    return Lists.ofKind(Goal.Match.class, joined).stream()
        .map(match -> new Split(clause, joined, key, match.atom()))
        .filter(split ->
            !key.isEmpty() && split.entry().variables().containsAll(key) && pays(split, statistics))
        .findFirst();
  }

  private static boolean pays(Split split, ProgramStatistics statistics) {
    Atom entry = split.entry();
    Cardinality size = statistics.cardinality(entry.relation());
    List<Goal> later = Lists.minus(split.joined(), new Goal.Match(entry));
    return later.stream().anyMatch(goal -> goal.relation().isPresent())
        && size.distinct(entry.columns())
            >= statistics.thresholds().requiredRatio(FEWEST_ROWS_A_FACT)
                * size.distinct(entry.columnsOf(split.key()))
        && growsLittle(split.joined(), size.rows(), statistics)
        && Lists.ofKind(Goal.Match.class, later).stream()
            .filter(match -> statistics.input(match.atom().relation()).isPresent())
            .allMatch(match -> hasFewRepeats(match, split.joined(), statistics));
  }

  /** Whether the join is expected to have not many more rows than an input of this size. */
  static boolean growsLittle(List<Goal> join, double inputRows, ProgramStatistics statistics) {
    boolean isKnown =
        join.stream()
            .flatMap(Goal::relationsRead)
            .allMatch(name -> statistics.input(name).isPresent());
    return statistics.estimate(join).rows()
        <= inputRows * MOST_GROWTH * (isKnown ? 1 : ESTIMATE_MARGIN);
  }

  /** The estimate of a key of several columns cannot see that it repeats, but a sample may. */
  private static boolean hasFewRepeats(
      Goal.Match match, List<Goal> joined, ProgramStatistics statistics) {
    List<Register> elsewhere =
        Lists.minus(joined, match).stream().flatMap(goal -> goal.variables().stream()).toList();
    Atom key = match.atom().only(elsewhere::contains);
    return key.equals(match.atom())
        || statistics.input(key.relation()).orElseThrow().typicalGroupSize(key.columns())
            <= MOST_GROWTH;
  }

  /**
   * Whether every clause has the same other goals, and those see nothing of the join but its key.
   */
  private static boolean areGuardedAlike(List<Split> splits) {
    Set<List<Object>> guards = new HashSet<>();
    for (Split split : splits) {
      List<Register> head = split.clause().head().variables();
      List<Register> key = head.subList(0, head.size() - 1);
      List<Register> bound = Goal.boundBy(split.joined());
      if (Lists.hasRepeats(head)
          || !bound.contains(head.getLast())
          || !split.rest().stream()
              .flatMap(goal -> goal.variables().stream())
              .filter(bound::contains)
              .allMatch(key::contains)) {
        return false;
      }
      guards.add(
          List.of(
              Lists.positions(head, split.witnessRow()),
              CanonicalForm.of(split.clause().with(Atom.of("", key), split.rest()))));
    }
    return guards.size() == 1;
  }

  private static List<Definition> hoistCount(
      Definition counted, List<Split> splits, String counts) {
    List<Clause> witnesses =
        splits.stream()
            .map(split ->
                split.clause().with(Atom.of(counts, split.witnessRow()), split.joined()).unified())
            .toList();
    Split first = splits.getFirst();
    Clause clause = first.clause();
    Register witness = clause.head().variables().getLast();
    Register count = clause.variables().named("count", Type.NUMBER);
    UnaryOperator<Register> counting = variable -> variable.equals(witness) ? count : variable;
    Goal lookUp = new Goal.Match(Atom.of(counts, first.witnessRow()).rename(counting));
    Clause reading = clause.with(clause.head().rename(counting), Lists.plus(first.rest(), lookUp));
    return List.of(
        Definition.of(Merge.COUNT, witnesses),
        Definition.of(Merge.SET, List.of(reading)).as(counted.form()));
  }
}
