package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.SeededKeys;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Plans a recursion again once it has fired its facts over and over, because values improve along
 * its links, as the lengths of longest paths do. No order of values suits such a recursion. So each
 * key's links are counted, and a {@link Countdown} fires the key once, when all of them have been
 * heard from (Kahn, 1962). A link from a key with no value sends a miss.
 *
 * <p>A key that finishes has its final value, since every rule is monotone. If a cycle, a test or
 * an error keeps some keys waiting, the recursion as written goes on from those that finished.
 */
public final class TopologicalRecursion implements SecondAttempt {
  /** Fewer links are quick to join however often that takes. */
  public static final int FEWEST_LINKS = 1 << 14;

  /** All links are then joined, whether or not they are reached, so this share must have been. */
  private static final double LEAST_SHARE_JOINED = 0.25;

  private final Definition written;
  private final Optional<Definition> keys;
  private final List<Clause> seeds;
  private final List<LinkedStep> steps;
  private final long joins;

  private TopologicalRecursion(
      Definition written,
      Optional<Definition> keys,
      List<Clause> seeds,
      List<LinkedStep> steps,
      long joins) {
    this.written = written;
    this.keys = keys;
    this.seeds = seeds;
    this.steps = steps;
    this.joins = joins;
  }

  /** The name under which the joins that were wasted on a store are among the observed rows. */
  public static String observationOf(String store) {
    return "repeated joins of " + store;
  }

  static Optional<SecondAttempt> of(LogicalProgram.Stratum stratum, long joins) {
    Definition written = stratum.definitions().getFirst();
    if ((written.merge() != Merge.MIN && written.merge() != Merge.MAX)
        || written.keyColumns().isEmpty()
        || written.types().getLast() == Type.SYMBOL) {
      return Optional.empty();
    }
    Optional<SeededKeys> seeded =
        SeededKeys.of(stratum, RelationNames.helper(written.name(), "keys"));
    List<Clause> clauses = seeded.map(SeededKeys::relation).orElse(written).clauses();
    List<Clause> seeds = clauses.stream().filter(each -> !stratum.isRecursive(each)).toList();
    List<LinkedStep> steps =
        Lists.without(clauses, seeds).stream()
            .flatMap(each -> LinkedStep.of(each).stream())
            .toList();
    return seeds.isEmpty() || steps.isEmpty() || seeds.size() + steps.size() < clauses.size()
        ? Optional.empty()
        : Optional.of(
            new TopologicalRecursion(written, seeded.map(SeededKeys::keys), seeds, steps, joins));
  }

  /** Values that only worsen are fired best first, and their links often have cycles. */
  @Override
  public boolean pays(LogicalProgram program, ProgramStatistics statistics) {
    statistics.update(program.with(keys.stream().toList()));
    double links =
        steps.stream().mapToDouble(each -> statistics.estimate(each.link()).rows()).sum();
    return steps.stream().anyMatch(each -> each.mayImprove(written.merge(), statistics))
        && links >= FEWEST_LINKS
        && (double) joins >= LEAST_SHARE_JOINED * links;
  }

  @Override
  public void enter(Worklist worklist) {
    List<Definition> helpers = new ArrayList<>(keys.stream().toList());
    helpers.add(written.renamedTo(name("seeds"), seeds));
    helpers.add(linkCounts());
    helpers.add(countdown());
    StratumRegistrar.enter(new LogicalProgram(helpers, List.of()), worklist);
    worklist.redefineLater(
        written.name(),
        () -> worklist.need(name("in order")).ifPresent(_ -> worklist.define(result(worklist))));
  }

  private Definition result(Worklist worklist) {
    Clause copy = blank();
    Register status = copy.variables().fresh(Type.NUMBER);
    Clause finished =
        copy.and(
            new Goal.Match(Atom.of(name("in order"), Lists.plus(copy.head().variables(), status))),
            is(status, 0));
    boolean someWait =
        worklist
            .context()
            .errors()
            .contains(new EvaluationError(rule(), EvaluationError.Kind.CYCLE));
    return written.with(someWait ? Lists.plus(written.clauses(), finished) : List.of(finished));
  }

  /** For each key, how many rows it will get: one from each link, and one if it is a seed. */
  private Definition linkCounts() {
    List<Clause> rows = new ArrayList<>(List.of(identified(seed(), -1)));
    for (int at = 0; at < steps.size(); at++) {
      rows.add(identified(steps.get(at).linkClause(), at));
    }
    return Definition.of(
            Merge.SET,
            rows.stream().map(row -> row.deriving(name("links"), row.head().variables())).toList())
        .by(new Definition.GroupBy(keyCount(), Reduction.Function.COUNT, Type.NUMBER));
  }

  private Definition countdown() {
    Clause counted = blank();
    Register count = counted.variables().fresh(Type.NUMBER);
    counted =
        counted.and(new Goal.Match(Atom.of(name("links"), Lists.plus(keyOf(counted), count))));
    Clause seed = seed();
    List<Clause> rows = new ArrayList<>();
    rows.add(row(identified(counted, -1), Optional.empty(), count));
    rows.add(row(identified(seed, -1), Optional.of(valueOf(seed)), Countdown.MATCH));
    for (int at = 0; at < steps.size(); at++) {
      LinkedStep step = steps.get(at);
      Clause link = step.linkClause();
      Clause start =
          link.deriving("", Lists.plus(step.from(), valueOf(link)))
              .and(new Goal.Absent(Atom.of(name("links"), step.from())));
      rows.add(row(identified(start, -1), Optional.empty(), 0));

      Register status = link.variables().fresh(Type.NUMBER);
      Atom source =
          Atom.of(name("in order"), Lists.concat(step.from(), List.of(step.value(), status)));
      Clause heard =
          link.with(link.head(), Lists.concat(List.of(new Goal.Match(source)), link.body()));
      Clause miss = heard.and(is(status, Countdown.NO_RESULT));
      Clause match = heard.and(is(status, 0)).and(step.computing().toArray(Goal[]::new));
      rows.add(row(identified(miss, at), Optional.empty(), Countdown.MISS));
      rows.add(row(identified(match, at), Optional.of(valueOf(link)), Countdown.MATCH));
    }
    Countdown.Function best = Countdown.Function.valueOf(written.merge().name());
    return Definition.of(Merge.COUNTDOWN, rows)
        .by(new Definition.CountedDown(new Countdown(keyCount(), 1, best, false, 0, 1, rule())));
  }

  /**
   * The clause with a head of its key, its step's number, and columns for what tells each step's
   * links apart. Those of the other steps are zero.
   */
  private Clause identified(Clause clause, int step) {
    List<Register> row = new ArrayList<>(keyOf(clause));
    List<Goal> body = new ArrayList<>(clause.body());
    row.add(clause.variables().fresh(Type.NUMBER));
    body.add(new Goal.Define(row.getLast(), Expressions.number(step)));
    for (int at = 0; at < steps.size(); at++) {
      for (Register column : steps.get(at).identity()) {
        row.add(at == step ? column : clause.variables().fresh(column.type()));
        if (at != step) {
          body.add(new Goal.Define(row.getLast(), Expressions.zero(column.type())));
        }
      }
    }
    return clause.with(Atom.of("", row), List.copyOf(body));
  }

  private Clause row(Clause identified, Optional<Register> value, long kind) {
    Register constant = identified.variables().fresh(Type.NUMBER);
    return row(
        identified.and(new Goal.Define(constant, Expressions.number(kind))), value, constant);
  }

  private Clause row(Clause identified, Optional<Register> value, Register kind) {
    Register offered =
        value.orElseGet(() -> identified.variables().fresh(written.types().getLast()));
    Clause row =
        identified.deriving(
            name("in order"), Lists.concat(identified.head().variables(), List.of(offered, kind)));
    return value.isPresent()
        ? row
        : row.and(new Goal.Define(offered, Expressions.zero(offered.type())));
  }

  private static Goal is(Register status, long value) {
    return new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, status, value));
  }

  private Clause seed() {
    return Clause.copying(written.name(), name("seeds"), written.types());
  }

  /** The relation's head, with no body yet. */
  private Clause blank() {
    Clause seed = seed();
    return seed.with(seed.head(), List.of());
  }

  private int keyCount() {
    return written.keyColumns().size();
  }

  private List<Register> keyOf(Clause clause) {
    return clause.head().at(written.keyColumns());
  }

  private static Register valueOf(Clause clause) {
    return clause.head().variables().getLast();
  }

  /** Against which keys that still wait are reported. */
  private int rule() {
    return steps.getFirst().clause().rule();
  }

  private String name(String purpose) {
    return RelationNames.helper(written.name(), purpose);
  }
}
