package org.accrete.language.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.Situation;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Indexes;
import org.accrete.language.planner.stage.Moves;
import org.accrete.language.planner.worklist.Simplifier;
import org.accrete.language.planner.worklist.Worklist;

/**
 * Keeps the join of a recursive clause's large stored relations as one index, where that pays: each
 * fact fired finds many rows in the first, which would all be exchanged to find about one partner
 * each. With the index, the fact finds the joined rows where it is. Building it takes longer than
 * one query gains, so it waits for {@link Demand}.
 *
 * <p>Estimates are not trusted with so large a table. The join is first tried on a sample, and is
 * kept only if it is about as small as its inputs and no stored row can make it fault, since later
 * queries would not see the fault.
 */
public final class JoinIndex {
  private static final int FEWEST_ROWS_A_FACT = 8;
  private static final double MOST_GROWTH = 1.5;
  private static final long TRY_ONE_IN = 1024;

  private final Worklist worklist;
  private final Clause clause;
  private final Map<String, Extent> extents = new LinkedHashMap<>();
  private final Goal.Match fired;
  private final long seeds;
  private final List<Definition> samples;
  private final List<Goal> joined;
  private final List<Register> key;

  private JoinIndex(
      Worklist worklist, Clause clause, Goal.Match fired, long seeds, List<Definition> samples) {
    this.seeds = seeds;
    this.fired = fired;
    this.samples = samples;
    this.worklist = worklist;
    this.clause = clause;
    long large = worklist.situation().thresholds().hoistedRows();
    for (String name : clause.relationsRead()) {
      worklist
          .known(name)
          .filter(extent -> extent.isShared() && extent.rows() > large)
          .ifPresent(extent -> extents.put(name, extent));
    }
    List<Goal> atoms =
        clause.body().stream()
            .filter(goal -> goal.relation().filter(extents::containsKey).isPresent())
            .toList();
    // Constants stay outside, or every value that anyone asked for would get an index of its own.
    List<Goal> keys =
        clause.body().stream()
            .filter(goal -> goal instanceof Goal.Define && !goal.reads().isEmpty())
            .filter(
                goal -> atoms.stream().anyMatch(atom -> atom.variables().containsAll(goal.binds())))
            .toList();
    joined = Goal.evaluable(Lists.concat(atoms, keys));
    key = Goal.boundBy(joined).stream().filter(fired.binds()::contains).toList();
  }

  /** Defines the group with join indexes wherever they pay, or needs what will tell if they do. */
  public static void define(List<Definition> group, Worklist worklist) {
    List<String> growing = group.stream().map(Definition::name).toList();
    List<Definition> rewritten = new ArrayList<>();
    long seeds =
        group.stream()
            .flatMap(definition -> definition.clauses().stream())
            .filter(clause -> clause.matches(growing).isEmpty())
            .flatMap(clause -> clause.relationsRead().stream())
            .flatMap(name -> worklist.known(name).stream())
            .mapToLong(Extent::rows)
            .sum();
    List<Definition> samples = new ArrayList<>();
    boolean decided = true;
    for (Definition definition : group) {
      List<Clause> clauses = new ArrayList<>();
      for (Clause written : definition.clauses()) {
        Clause clause = Simplifier.withoutUnusedColumns(Simplifier.unify(written));
        List<Goal.Match> fired = clause.matches(growing);
        Optional<Clause> best =
            fired.size() == 1
                ? new JoinIndex(worklist, clause, fired.getFirst(), seeds, samples).rewrite(written)
                : Optional.of(written);
        best.ifPresent(clauses::add);
        decided &= best.isPresent();
      }
      rewritten.add(definition.with(clauses));
    }
    if (decided) {
      worklist.define(Lists.concat(rewritten, samples));
      worklist.needAll(samples.stream().map(Definition::name).toList());
    }
  }

  private Optional<Clause> rewrite(Clause otherwise) {
    Atom entry = atoms().stream().filter(this::opensWide).findFirst().orElse(null);
    if (entry == null || joined.stream().filter(goal -> goal.relation().isPresent()).count() < 2) {
      return Optional.of(otherwise);
    }
    List<Goal> rest = Lists.without(clause.body(), joined);
    Atom row = row(rest);
    Extent first = extentOf(entry);
    double most = first.rows() * MOST_GROWTH;
    Optional<List<Clause>> risks = risks(row.relation() + ".faults");
    if (risks.isEmpty() || estimate(row) > most) {
      return Optional.of(otherwise);
    }
    if (!isInDemand(row, first.distinct(entry.columnsOf(key)))) {
      return Optional.of(otherwise);
    }
    Optional<Extent> faults =
        worklist.need(keep(row.relation() + ".faults", List.of(), risks.get()));
    long oneIn = Math.min(TRY_ONE_IN, Long.highestOneBit(first.rows() / TRY_ONE_IN + 1));
    Optional<Extent> trial = worklist.need(defineTrial(row, entry, oneIn));
    if (faults.isEmpty() || trial.isEmpty()) {
      return Optional.empty();
    }
    if (faults.get().rows() > 0 || trial.get().rows() * oneIn > most) {
      return Optional.of(otherwise);
    }
    List<Long> hubs = first.hubs(entry.columnsOf(key));
    List<Integer> keyColumns = Lists.upTo(key.size());
    Route route =
        hubs.isEmpty()
            ? new Route.Hashed(keyColumns)
            : new Route.Sliced(keyColumns, hubs, row.columns());
    worklist.define(
        Definition.of(Merge.SET, List.of(clause.with(row, joined)))
            .as(
                new Definition.Keyed(
                    new Seal.Kept(sources()), key.size(), route, Optional.empty())));
    return Optional.of(clause.with(clause.head(), Lists.plus(rest, new Goal.Match(row))));
  }

  /** If it is not, has this query's demand sampled. */
  private boolean isInDemand(Atom row, double keys) {
    Demand demand = new Demand(worklist.situation(), row.relation(), keys);
    if (worklist.situation().sealed().containsKey(row.relation()) || demand.isHeavy()) {
      return true;
    }
    demand
        .sampling(clause, fired, key, seeds)
        .filter(each ->
            samples.stream().noneMatch(sample -> sample.name().equals(each.head().relation())))
        .ifPresent(each -> samples.add(Definition.of(Merge.SET, List.of(each)).kept(sources())));
    return false;
  }

  private boolean opensWide(Atom atom) {
    Extent extent = extentOf(atom);
    return !key.isEmpty()
        && atom.variables().containsAll(key)
        && extent.distinct(atom.columns())
            >= FEWEST_ROWS_A_FACT * extent.distinct(atom.columnsOf(key));
  }

  /** The index's columns, under a name that depends only on what it holds. */
  private Atom row(List<Goal> rest) {
    List<Register> bound = Goal.boundBy(joined);
    List<Register> columns = new ArrayList<>(key);
    Stream.concat(
            clause.head().variables().stream(),
            rest.stream().flatMap(goal -> goal.variables().stream()))
        .distinct()
        .filter(variable -> bound.contains(variable) && !key.contains(variable))
        .forEach(columns::add);
    StringBuilder structure =
        new StringBuilder(key.size() + " of " + Lists.positions(bound, columns));
    for (Goal goal : joined) {
      Goal numbered =
          goal.rename(variable -> new Register(bound.indexOf(variable), variable.type()));
      structure.append(numbered).append(goal.relation().map(extents::get).map(Extent::identity));
    }
    return Atom.of(Extent.keptName(structure.toString()) + ".join", columns);
  }

  private double estimate(Atom row) {
    Situation situation = worklist.situation();
    Situation bare = Situation.withoutData(situation.partitions(), situation.nodes());
    Clause join = Simplifier.withoutUnusedColumns(clause.with(row, joined));
    return Simplifier.simplify(join, extents)
        .map(each -> new Moves(extents, new Indexes(bare), bare.partitions()).rows(each))
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Clauses that hold if a key can fault; empty if that cannot be told from single rows. */
  private Optional<List<Clause>> risks(String name) {
    List<Clause> risks = new ArrayList<>();
    for (Goal goal : joined) {
      if (goal instanceof Goal.Define(_, Expression value) && goal.canFault()) {
        Optional<Atom> source =
            atoms().stream().filter(atom -> atom.variables().containsAll(goal.reads())).findFirst();
        if (source.isEmpty()) {
          return Optional.empty();
        }
        Goal faults = new Goal.Test(new Expression.Faults(value));
        risks.add(clause.with(Atom.of(name), List.of(new Goal.Match(source.get()), faults)));
      }
    }
    return Optional.of(risks);
  }

  private String defineTrial(Atom row, Atom entry, long oneIn) {

    List<Goal> sample = Lists.plus(joined, Goal.oneIn(oneIn, List.copyOf(entry.variables())));
    Atom head = Atom.of(row.relation() + ".trial", Goal.boundBy(joined));
    return keep(head.relation(), head.types(), List.of(clause.with(head, sample)));
  }

  private String keep(String name, List<Type> types, List<Clause> clauses) {
    return worklist.define(
        new Definition(name, types, Merge.SET, new Definition.Free(), clauses).kept(sources()));
  }

  private List<Long> sources() {
    return extents.values().stream()
        .flatMap(extent -> extent.sources().stream())
        .distinct()
        .toList();
  }

  private List<Atom> atoms() {
    return Lists.ofKind(Goal.Match.class, joined).stream().map(Goal.Match::atom).toList();
  }

  private Extent extentOf(Atom atom) {
    return Objects.requireNonNull(extents.get(atom.relation()));
  }
}
