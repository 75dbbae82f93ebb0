package org.accrete.compiler.planner;

import static org.accrete.compiler.planner.logical.Expressions.numeric;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ClauseBounds;
import org.accrete.compiler.planner.analysis.Interval;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;

/**
 * Looks for a cycle of weights that improves a {@code min} or {@code max} relation for ever, such
 * as a negative cycle under shortest paths. No answer is made from what it derives.
 *
 * <p>It repeats the recursion, and gives each fact a mark: the least hash of the facts on a way to
 * it, itself included. A fact that has the mark of a worse fact of its own key descends from that
 * one. The rules only add weights to the value, and their tests stay true as it improves, so they
 * would go round again and again. Each lap makes new facts, so some fact on the cycle soon has the
 * least hash so far, as in Nivasch's algorithm. Without such a cycle the search ends by itself.
 */
public final class CycleSearch {
  private static final String FOUND = "endless cycles";

  private final Definition relation;
  private final String marked;
  private final String best;
  private final String kept;
  private final String origins;
  private final String found;

  private CycleSearch(Definition relation, int rule) {
    this.relation = relation;
    RelationNames names = new RelationNames("cycles" + rule);
    marked = names.next("marked facts of %s", relation.name());
    best = names.next("best facts of %s", relation.name());
    kept = names.next("kept facts of %s", relation.name());
    origins = names.next("first marks of %s", relation.name());
    found = names.next(FOUND);
  }

  /** The key of a positive figure among the observed rows that has a rule's recursion searched. */
  public static String requestFor(int rule) {
    return "search for cycles through rule " + rule;
  }

  /** Whether any row of this store proves that its rule's recursion never ends. */
  public static boolean holdsProof(Store store) {
    return store.name().equals(FOUND);
  }

  /** Whether the rule's recursion can be searched, and has weights that may improve a value. */
  public static boolean applies(Program program, PlanningContext context, int rule) {
    return recursionOf(rule, new LogicalPlan(program, context)).isPresent();
  }

  /** Needs the searches that have been requested, and says whether all are finished. */
  static boolean needRequested(LogicalPlan plan, Worklist worklist) {
    List<String> searches = new ArrayList<>();
    for (var rule : plan.rules()) {
      if (worklist.context().observedRows().getOrDefault(requestFor(rule.number()), 0L) > 0) {
        recursionOf(rule.number(), plan)
            .map(relation ->
                new CycleSearch(relation, rule.number()).define(rule.number(), worklist))
            .ifPresent(searches::add);
      }
    }
    return worklist.needAll(searches);
  }

  private static Optional<Definition> recursionOf(int rule, LogicalPlan plan) {
    return plan.program().strata().stream()
        .filter(stratum -> stratum.definitions().size() == 1 && stratum.isPlain())
        .map(stratum -> stratum.definitions().getFirst())
        .filter(each -> each.merge() == Merge.MIN || each.merge() == Merge.MAX)
        .filter(each -> each.types().getLast() == Type.NUMBER)
        .filter(each -> steps(each).stream().allMatch(step -> weightOf(step).isPresent()))
        .filter(each -> steps(each).stream().anyMatch(step -> step.rule() == rule))
        .filter(each -> steps(each).stream().anyMatch(step -> mayImprove(step, each.merge(), plan)))
        .findFirst();
  }

  private static List<Clause> steps(Definition relation) {
    return relation.clauses().stream().filter(clause -> !sources(clause).isEmpty()).toList();
  }

  private static List<Goal.Match> sources(Clause clause) {
    return clause.matches(List.of(clause.head().relation()));
  }

  /** A rule that adds a constant counts its steps, and may be meant to run until it is stopped. */
  private static boolean mayImprove(Clause step, Merge merge, LogicalPlan plan) {
    Expression weight = weightOf(step).orElseThrow();
    ClauseBounds bounds =
        plan.statisticsWithTombstones().update(plan.program()).bounds(step.body());
    Interval weights = bounds.of(weight);
    return !Expressions.variables(weight).isEmpty()
        && (merge == Merge.MIN ? weights.low() < 0 : weights.high() > 0);
  }

  /** What the step adds to the value of its one recursive atom, if that is all it does to it. */
  private static Optional<Expression> weightOf(Clause step) {
    Atom source = sources(step).getFirst().atom();
    return sources(step).size() == 1 && source.columns().equals(step.head().columns())
        ? excess(step.head().variables().getLast(), source.variables().getLast(), step.body())
        : Optional.empty();
  }

  private static Optional<Expression> excess(Expression sum, Register value, List<Goal> body) {
    if (sum.equals(value)) {
      return Optional.of(Expressions.number(0));
    } else if (sum instanceof Register) {
      return Lists.ofKind(Goal.Define.class, body).stream()
          .filter(define -> define.variable().equals(sum))
          .findFirst()
          .flatMap(define -> excess(define.value(), value, Lists.minus(body, define)));
    } else if (sum instanceof Expression.Apply(ScalarOperator operator, var terms, _)
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)) {
      boolean swaps = operator == ScalarOperator.ADD && !follows(terms.getFirst(), value, body);
      Expression fixed = swaps ? terms.getFirst() : terms.getLast();
      return excess(swaps ? terms.getLast() : terms.getFirst(), value, body)
          .filter(_ -> !follows(fixed, value, body))
          .map(rest -> numeric(operator, rest, fixed));
    }
    return Optional.empty();
  }

  private static boolean follows(Expression expression, Register value, List<Goal> body) {
    List<Register> read = Expressions.variables(expression);
    return read.contains(value)
        || Lists.ofKind(Goal.Define.class, body).stream()
            .filter(define -> read.contains(define.variable()))
            .anyMatch(define -> follows(define.value(), value, Lists.minus(body, define)));
  }

  /** As one group, since a later stratum would wait for the marks to end. Returns its result. */
  private String define(int rule, Worklist worklist) {
    Variables variables = new Variables();
    List<Register> row = variables.fresh(relation.types());
    Register mark = variables.fresh(Type.NUMBER);
    Register first = variables.fresh(Type.NUMBER);
    List<Register> key = row.subList(0, row.size() - 1);
    Goal fact = new Goal.Match(Atom.of(marked, Lists.plus(row, mark)));
    Atom origin = Atom.of(origins, Lists.concat(key, List.of(mark, first)));
    ScalarOperator improves =
        relation.merge() == Merge.MIN ? ScalarOperator.LESS : ScalarOperator.GREATER;
    Clause merging = new Clause(rule, variables, Atom.of(best, row), List.of(fact));
    Clause keeping = merging.with(Atom.of(kept, row), List.of(new Goal.Match(Atom.of(best, row))));
    Clause beginning =
        merging
            .deriving(origins, Lists.concat(key, List.of(mark, row.getLast())))
            .and(new Goal.Test(numeric(ScalarOperator.EQUAL, mark, hashOf(row))));
    Clause closing =
        merging
            .deriving(found, List.of(first))
            .and(new Goal.Match(origin), new Goal.Test(numeric(improves, row.getLast(), first)));
    List<Definition> definitions =
        List.of(
            Definition.of(Merge.MIN, relation.clauses().stream().map(this::marking).toList()),
            Definition.of(relation.merge(), List.of(merging)),
            Definition.of(Merge.SET, List.of(keeping)),
            Definition.of(Merge.SET, List.of(beginning)),
            Definition.of(Merge.SET, List.of(closing)).stored());
    worklist.define(definitions);
    return found;
  }

  /** Only a fact that has been its key's best leads further. */
  private Clause marking(Clause clause) {
    Register mark = clause.variables().fresh(Type.NUMBER);
    Expression least = hashOf(clause.head().variables());
    List<Goal> body =
        new ArrayList<>(Lists.without(clause.body(), List.<Goal>copyOf(sources(clause))));
    for (Goal.Match source : sources(clause)) {
      Register earlier = clause.variables().fresh(Type.NUMBER);
      body.add(new Goal.Match(Atom.of(kept, source.atom().variables())));
      body.add(new Goal.Match(Atom.of(marked, Lists.plus(source.atom().variables(), earlier))));
      least = numeric(ScalarOperator.MIN, least, earlier);
    }
    body.add(new Goal.Define(mark, least));
    return clause.with(Atom.of(marked, Lists.plus(clause.head().variables(), mark)), body);
  }

  private static Expression hashOf(List<Register> row) {
    return new Expression.Hash(List.copyOf(row));
  }
}
