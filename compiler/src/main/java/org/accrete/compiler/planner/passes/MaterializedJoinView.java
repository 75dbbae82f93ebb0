package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.AccessPathEnumerator;
import org.accrete.compiler.planner.statistics.IndexCatalog;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * The join of a recursive clause's large stored relations, which may be worth keeping as one index:
 * each fact fired finds many rows in the first, which would all be exchanged to find about one
 * partner each. With the index, the fact finds the joined rows where it is.
 *
 * <p>It is built in place of the relations' own indexes by a query that would have to build those
 * and is no mere lookup. Otherwise it takes longer than one query gains, and waits for {@link
 * ViewUsageStats}.
 *
 * <p>Estimates are not trusted with so large a table. The join is first tried on a sample, and is
 * kept only if it is about as small as its inputs and no stored row can make it fault, since later
 * queries would not see the fault.
 */
final class MaterializedJoinView {
  private static final int FEWEST_ROWS_A_FACT = 8;
  private static final double MOST_GROWTH = 1.5;
  private static final long TRY_ONE_IN = 1024;
  private static final String TRIAL = ".trial";

  /** A recursion that starts from no more rows than this is taken for a lookup. */
  private static final long FEW_SEEDS = 16;

  enum Verdict {
    KEEP,
    LEAVE,
    /** The stage being planned will tell. */
    WAIT
  }

  private final Worklist worklist;
  private final Clause clause;
  private final Map<String, RelationStats> extents = new LinkedHashMap<>();
  private final Goal.Match fired;
  private final List<Goal> joined;
  private final List<Register> key;

  MaterializedJoinView(Worklist worklist, Clause clause, Goal.Match fired) {
    this.fired = fired;
    this.worklist = worklist;
    this.clause = clause;
    long large = worklist.context().thresholds().largeRows();
    for (String name : clause.relationsRead()) {
      worklist
          .known(name)
          .filter(stats -> stats.isShared() && stats.rows() > large)
          .ifPresent(stats -> extents.put(name, stats));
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

  Clause clause() {
    return clause;
  }

  /** The goals that the index would stand for. */
  List<Goal> joined() {
    return joined;
  }

  List<Goal> rest() {
    return Lists.without(clause.body(), joined);
  }

  /**
   * @param seeds how many rows the recursion starts from
   * @param sampler takes a clause that samples this query's demand, if that is still unknown
   */
  Verdict decide(long seeds, Consumer<Clause> sampler) {
    Atom entry = entry().orElse(null);
    if (entry == null || joined.stream().filter(goal -> goal.relation().isPresent()).count() < 2) {
      return Verdict.LEAVE;
    }
    Atom row = row();
    RelationStats first = extentOf(entry);
    double most = first.rows() * MOST_GROWTH;
    Optional<List<Clause>> risks = risks(row.relation() + ".faults");
    if (risks.isEmpty() || estimate(row) > most) {
      return Verdict.LEAVE;
    }
    ViewUsageStats usage =
        new ViewUsageStats(
            worklist.context(), row.relation(), first.distinct(entry.columnsOf(key)));
    boolean tried = worklist.context().sealed().containsKey(row.relation() + TRIAL);
    long fewSeeds = worklist.context().thresholds().requiredRatio(FEW_SEEDS);
    if (!(tried || usage.isHeavy() || (seeds > fewSeeds && lacksIndexes()))) {
      usage.sampling(clause, fired, key, seeds).ifPresent(sampler);
      return Verdict.LEAVE;
    }
    Optional<RelationStats> faults =
        worklist.need(keep(row.relation() + ".faults", List.of(), risks.get()));
    long oneIn = Math.min(TRY_ONE_IN, Long.highestOneBit(first.rows() / TRY_ONE_IN + 1));
    Optional<RelationStats> trial = worklist.need(defineTrial(row, entry, oneIn));
    if (faults.isEmpty() || trial.isEmpty()) {
      return Verdict.WAIT;
    }
    return faults.get().rows() > 0 || trial.get().rows() * oneIn > most
        ? Verdict.LEAVE
        : Verdict.KEEP;
  }

  /** Defines the index, and returns the clause that reads it. */
  Clause define() {
    Atom row = row();
    Atom entry = entry().orElseThrow();
    List<Long> hubs = extentOf(entry).hubs(entry.columnsOf(key));
    List<Integer> keyColumns = Lists.upTo(key.size());
    Route route =
        hubs.isEmpty()
            ? new Route.Hashed(keyColumns)
            : new Route.Sliced(keyColumns, hubs, row.columns());
    worklist.define(
        Definition.of(Merge.SET, List.of(clause.with(row, joined)))
            .as(
                new Definition.Keyed(
                    new Seal.Cached(sources()), key.size(), route, Optional.empty())));
    return clause.with(clause.head(), Lists.plus(rest(), new Goal.Match(row)));
  }

  private boolean lacksIndexes() {
    PlanningContext context = worklist.context();
    Clause probes = clause.with(row(), Lists.plus(joined, fired));
    return new AccessPathEnumerator(extents, new IndexCatalog(context), context.partitions())
        .lacksLargeIndex(probes, fired);
  }

  /** The atom by which a fired fact enters the join, if it finds many rows there. */
  private Optional<Atom> entry() {
    return atoms().stream().filter(this::opensWide).findFirst();
  }

  private boolean opensWide(Atom atom) {
    RelationStats stats = extentOf(atom);
    return !key.isEmpty()
        && atom.variables().containsAll(key)
        && stats.distinct(atom.columns())
            >= worklist.context().thresholds().requiredRatio(FEWEST_ROWS_A_FACT)
                * stats.distinct(atom.columnsOf(key));
  }

  /** A row of the index: the key, and then what the rest of the clause needs of the join. */
  private Atom row() {
    List<Register> bound = Goal.boundBy(joined);
    List<Register> columns = new ArrayList<>(key);
    Stream.concat(
            clause.head().variables().stream(),
            rest().stream().flatMap(goal -> goal.variables().stream()))
        .distinct()
        .filter(variable -> bound.contains(variable) && !key.contains(variable))
        .forEach(columns::add);
    return Atom.of(
        RelationStats.cachedName(key.size() + " of " + structure(columns)) + ".join", columns);
  }

  /** Says what a table of these variables would hold, in terms that no program chose. */
  String structure(List<Register> columns) {
    List<Register> bound = Goal.boundBy(joined);
    StringBuilder structure = new StringBuilder("" + Lists.positions(bound, columns));
    for (Goal goal : joined) {
      Goal numbered =
          goal.rename(variable -> new Register(bound.indexOf(variable), variable.type()));
      structure
          .append(numbered)
          .append(goal.relation().map(extents::get).map(RelationStats::identity));
    }
    return structure.toString();
  }

  private double estimate(Atom row) {
    PlanningContext context = worklist.context();
    PlanningContext bare = PlanningContext.withoutData(context.partitions(), context.nodes());
    Clause join = Simplifier.withoutUnusedColumns(clause.with(row, joined));
    return Simplifier.simplify(join, extents)
        .map(each ->
            new AccessPathEnumerator(extents, new IndexCatalog(bare), bare.partitions())
                .estimate(each)
                .rows())
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Clauses that hold if a key can fault; empty if that cannot be told from single rows. */
  private Optional<List<Clause>> risks(String name) {
    List<Clause> risks = new ArrayList<>();
    for (Goal goal : joined) {
      if (goal instanceof Goal.Define(_, Expression value) && goal.canFail()) {
        Optional<Atom> source =
            atoms().stream().filter(atom -> atom.variables().containsAll(goal.reads())).findFirst();
        if (source.isEmpty()) {
          return Optional.empty();
        }
        Goal faults = new Goal.Test(new Expression.ErrorCode(value));
        risks.add(clause.with(Atom.of(name), List.of(new Goal.Match(source.get()), faults)));
      }
    }
    return Optional.of(risks);
  }

  private String defineTrial(Atom row, Atom entry, long oneIn) {

    List<Goal> sample = Lists.plus(joined, Goal.oneIn(oneIn, List.copyOf(entry.variables())));
    Atom head = Atom.of(row.relation() + TRIAL, Goal.boundBy(joined));
    return keep(head.relation(), head.types(), List.of(clause.with(head, sample)));
  }

  private String keep(String name, List<Type> types, List<Clause> clauses) {
    return worklist.define(
        new Definition(name, types, Merge.SET, new Definition.Free(), clauses).cached(sources()));
  }

  List<Long> sources() {
    return extents.values().stream().flatMap(stats -> stats.sources().stream()).distinct().toList();
  }

  private List<Atom> atoms() {
    return Lists.ofKind(Goal.Match.class, joined).stream().map(Goal.Match::atom).toList();
  }

  private RelationStats extentOf(Atom atom) {
    return Objects.requireNonNull(extents.get(atom.relation()));
  }
}
