package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Lowers the part of a body that waits for an ordered recursion, so that each group can tell when
 * it has all its matches.
 *
 * <p>Invariant: a group is told how many bindings it has, and each of those ends in exactly one of
 * two ways: it satisfies {@link #matched}, or it satisfies one of {@link #missed}. At first the
 * bindings are the {@link BodyLinks}. A literal that can make several bindings of one has them
 * counted, by a countdown of its own, and they are the bindings from then on. A binding that meets
 * an evaluation error is a miss.
 */
final class CountedBody {
  private final OrderedLowering recursion;
  private final LinkedRule rule;
  private final Variables variables;
  private final BodyLinks links;
  private final List<Register> group;
  private final Set<Variable> bound;
  private final List<SplitBody.Waiting> open;

  /** The variables that the caller reads of a match. */
  private final List<Register> results = new ArrayList<>();

  /** Tests and definitions that have been taken, and can share one clause for their misses. */
  private final List<Goal> computations = new ArrayList<>();

  private boolean hasRead;
  private List<Goal> announcement;
  private Register announced;
  private List<Register> identity;
  private List<Goal> matched;
  private List<List<Goal>> missed = new ArrayList<>();

  /**
   * Takes the whole body.
   *
   * @param asked binds the groups that are to be announced
   * @param start binds the first bindings
   * @param given the variables of the group
   * @param values computed for each match
   */
  CountedBody(
      OrderedLowering recursion,
      LinkedRule rule,
      BodyLinks links,
      List<Variable> given,
      Goal asked,
      List<Goal> start,
      List<Term> values) {
    this.recursion = recursion;
    this.rule = rule;
    this.links = links;
    variables = rule.variables();
    group = rule.registers(given);
    bound = new HashSet<>(Lists.concat(links.body().known(), given));
    open = new ArrayList<>(links.body().waiting());
    announced = variables.fresh(Type.NUMBER);
    announcement = List.of(asked, links.count(group, announced, variables));
    identity = links.identity();
    matched = start;
    results.addAll(rule.registers(Term.variablesOf(values)));
    while (!open.isEmpty()) {
      Cancellation.check();
      SplitBody.Waiting next =
          open.stream()
              .filter(each -> each.literal().isReady(bound))
              .min(Comparator.comparingInt(this::cost))
              .orElseThrow();
      take(next);
      open.remove(next);
      bound.addAll(next.literal().variables());
    }
    List<Register> computed = values.stream().map(this::variableFor).toList();
    results.clear();
    results.addAll(computed);
    compute();
  }

  /** The goals that a match satisfies. */
  List<Goal> matched() {
    return matched;
  }

  List<List<Goal>> missed() {
    return missed;
  }

  /** The variables that hold a match's values. */
  List<Register> values() {
    return results;
  }

  List<Register> identity() {
    return identity;
  }

  /**
   * The clauses of a countdown's rows.
   *
   * @param identities all of its columns that tell rows apart, with any that this body lacks
   * @param constants the goals that bind those
   */
  List<Clause> rows(
      String countdown, List<Register> identities, List<Goal> constants, List<Register> values) {
    List<Register> own = Lists.without(identities, Goal.boundBy(constants));
    List<Clause> clauses = new ArrayList<>();
    Row row = new Row(countdown, Lists.concat(group, identities), constants);
    clauses.add(row.of(announcement, own, values, false, announced));
    clauses.add(row.of(matched, List.of(), values, true, Expressions.number(Countdown.MATCH)));
    missed.forEach(goals ->
        clauses.add(row.of(goals, List.of(), values, false, Expressions.number(Countdown.MISS))));
    return clauses;
  }

  /** The leading columns of a countdown's rows. */
  private final class Row {
    private final String countdown;
    private final List<Register> leading;
    private final List<Goal> constants;

    Row(String countdown, List<Register> leading, List<Goal> constants) {
      this.countdown = countdown;
      this.leading = leading;
      this.constants = constants;
    }

    Clause of(
        List<Goal> goals,
        List<Register> lacking,
        List<Register> values,
        boolean hasValues,
        Expression kind) {
      List<Goal> body = new ArrayList<>(Lists.concat(goals, constants));
      List<Register> row = new ArrayList<>();
      leading.forEach(each ->
          row.add(lacking.contains(each) ? define(Expressions.zero(each.type()), body) : each));
      values.forEach(
          each -> row.add(hasValues ? each : define(Expressions.zero(each.type()), body)));
      if (row.size() == group.size()) {
        // A row must be no narrower than a result.
        row.add(define(Expressions.number(0), body));
      }
      row.add(define(kind, body));
      return rule.clause(countdown, row, body);
    }
  }

  private Register define(Expression value, List<Goal> goals) {
    Register variable = variables.fresh(value.type());
    goals.add(new Goal.Define(variable, value));
    return variable;
  }

  /**
   * No binding is a miss before it has waited for the aggregates whose groups are known, and for
   * one atom of the recursion. {@link KeyOrder#waitsForAllItReads} relies on that.
   */
  private int cost(SplitBody.Waiting waiting) {
    return switch (waiting.literal()) {
      case Literal.Equality _, Literal.Test _ -> 0;
      case Literal.Aggregate aggregate -> aggregate.isReady(links.body().known()) ? 1 : 5;
      case Literal.Atom atom when recursion.contains(atom.relation()) ->
          recursion.hasOneRowPerKey(atom.relation()) ? 2 : 3;
      case Literal.Negation _ -> 4;
      case Literal.Atom atom -> Collections.disjoint(atom.variables(), bound) ? 8 : 6;
      case Literal.Range _ -> 7;
    };
  }

  private void take(SplitBody.Waiting waiting) {
    switch (waiting.literal()) {
      case Literal.Test(Term condition) -> computations.add(new Goal.Test(expression(condition)));
      case Literal.Equality(Term left, Term right)
          when right instanceof Variable variable && !bound.contains(variable) ->
          equate(right, expression(left));
      case Literal.Equality(Term left, Term right) -> equate(left, expression(right));
      case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) -> {
        Atom atom = new Atom(relation, columns, arguments.stream().map(this::variableFor).toList());
        compute();
        branch(new Goal.Absent(atom), new Goal.Match(atom));
      }
      case Literal.Atom atom when recursion.contains(atom.relation()) -> read(atom);
      case Literal.Atom(String relation, List<Term> arguments) ->
          multiply(
              new Goal.Match(
                  Atom.of(relation, arguments.stream().map(this::variableFor).toList())));
      case Literal.Range range -> {
        List<Register> bounds = range.terms().stream().skip(1).map(this::variableFor).toList();
        multiply(new Goal.Range(variables.of(range.result()), bounds));
      }
      case Literal.Aggregate aggregate ->
          aggregate(aggregate, Objects.requireNonNull(links.inside().get(waiting)));
    }
  }

  private void equate(Term target, Expression value) {
    computations.add(
        target instanceof Variable variable && bound.add(variable)
            ? new Goal.Define(variables.of(variable), value)
            : new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, expression(target), value)));
  }

  private Register variableFor(Term term) {
    return term instanceof Variable variable
        ? variables.of(variable)
        : define(expression(term), computations);
  }

  private Expression expression(Term term) {
    return LiteralTranslator.expression(term, variables);
  }

  /** Adds the computations. A miss is found by the same ones, in a form that cannot fail. */
  private void compute() {
    List<Goal> lenient = new ArrayList<>();
    List<Expression> faults = new ArrayList<>();
    for (Goal goal : computations) {
      if (goal instanceof Goal.Test(Expression condition)) {
        faults.add(
            Expressions.numeric(
                ScalarOperator.EQUAL, new Expression.OrElse(condition, Expressions.number(0)), 0));
      } else if (goal instanceof Goal.Define(Register variable, Expression value)
          && goal.canFail()) {
        faults.add(new Expression.ErrorCode(value));
        lenient.add(
            new Goal.Define(
                variable, new Expression.OrElse(value, Expressions.zero(value.type()))));
      } else {
        lenient.add(goal);
      }
    }
    if (!faults.isEmpty()) {
      missed.add(Lists.concat(matched, Lists.plus(lenient, new Goal.Test(Branch.worstOf(faults)))));
    }
    matched = Lists.concat(matched, computations);
    computations.clear();
  }

  private void branch(Goal holds, Goal fails) {
    missed.add(Lists.plus(matched, fails));
    matched = Lists.plus(matched, holds);
  }

  /**
   * Before another atom of the recursion, so that the clauses that follow share the joins so far.
   */
  private void prepareToWait(boolean mayMiss) {
    if (mayMiss) {
      compute();
    }
    if (matched.size() > 1 && matched.stream().anyMatch(recursion::isGrowing)) {
      Set<Register> needed = new HashSet<>(Lists.concat(group, Lists.concat(identity, results)));
      computations.forEach(goal -> needed.addAll(goal.variables()));
      open.forEach(each -> needed.addAll(rule.registers(each.literal().variables())));
      matched =
          List.of(
              store(
                  "bindings in", Goal.boundBy(matched).stream().filter(needed::contains).toList()));
    }
  }

  private Goal store(String purpose, List<Register> row) {
    Clause clause = rule.clause(recursion.name(purpose, rule), row, matched);
    recursion.define(Definition.of(Merge.SET, List.of(clause)));
    return new Goal.Match(clause.head());
  }

  private void read(Literal.Atom atom) {
    prepareToWait(hasRead);
    hasRead = true;
    String relation = atom.relation();
    List<Integer> keyColumns = recursion.keyColumns(relation);
    List<Register> row = new ArrayList<>();
    for (Term argument : atom.arguments()) {
      row.add(
          keyColumns.contains(row.size())
              ? variableFor(argument)
              : variables.fresh(argument.type()));
    }
    List<Register> key = Lists.pick(row, keyColumns);
    Goal rows = new Goal.Match(Atom.of(relation, row));
    if (recursion.hasOneRowPerKey(relation)) {
      branch(rows, new Goal.Match(Atom.of(recursion.emptyKeys(relation), key)));
    } else {
      Register size = variables.fresh(Type.NUMBER);
      multiply(
          rows, new Goal.Match(Atom.of(recursion.sizes(relation), Lists.plus(key, size))), size);
    }
    for (int column : Lists.without(Lists.upTo(row.size()), keyColumns)) {
      equate(atom.arguments().get(column), row.get(column));
    }
  }

  private void multiply(Goal finished) {
    compute();
    Register size = variables.fresh(Type.NUMBER);
    multiply(
        finished,
        BodyLinks.counting(List.of(finished), Goal.boundSet(matched), size, variables),
        size);
  }

  /** Adds up how many bindings each one becomes, and announces that many from then on. */
  private void multiply(Goal goal, Goal counting, Register size) {
    List<Goal> before = matched;
    matched = Lists.plus(before, counting);
    String sum = recursion.name("number of bindings in", rule);
    recursion.defineCountdown(
        rows(sum, identity, List.of(), List.of(size)),
        recursion.countdown(group.size(), 1, Countdown.Function.SUM, false, 0, 1));
    announced = variables.fresh(Type.NUMBER);
    announcement = List.of(new Goal.Match(Atom.of(sum, Lists.plus(group, announced))));
    identity =
        Lists.concat(
            identity,
            Lists.without(goal.binds(), Goal.boundSet(before)).stream().distinct().toList());
    matched = Lists.plus(before, goal);
    missed = new ArrayList<>();
  }

  private void aggregate(Literal.Aggregate aggregate, BodyLinks inner) {
    List<Register> key = rule.registers(aggregate.outer());
    boolean isKnown = links.body().known().containsAll(aggregate.outer());
    prepareToWait(!isKnown);
    Goal asked = isKnown ? inner.groups().orElseThrow() : store("groups in", key);
    // A match of a group that is never announced does no harm, but an aggregate within it might
    // wait.
    boolean standsAlone =
        isKnown && inner.inside().isEmpty() && Goal.boundBy(inner.goals()).containsAll(key);
    boolean isExtreme =
        aggregate.function() == Literal.Aggregate.Function.MIN
            || aggregate.function() == Literal.Aggregate.Function.MAX;
    // Several ways to reach a nested aggregate's witnesses are one match.
    boolean distinct = !isExtreme && aggregate.bodyAsWritten().size() < aggregate.body().size();
    List<Term> values =
        Lists.concat(
            distinct ? aggregate.locals() : List.of(), aggregate.value().stream().toList());
    CountedBody body =
        new CountedBody(
            recursion,
            rule,
            inner,
            aggregate.outer(),
            asked,
            standsAlone ? inner.goals() : Lists.plus(inner.goals(), asked),
            values);
    String name =
        recursion.name(aggregate.function().name().toLowerCase(Locale.ROOT) + " in", rule);
    Countdown.Function function = Countdown.Function.valueOf(aggregate.function().name());
    recursion.defineCountdown(
        body.rows(name, body.identity(), List.of(), body.values()),
        recursion.countdown(
            key.size(), values.size(), function, distinct, aggregate.fraction(), 1));

    Register value = variables.fresh(aggregate.result().type());
    Register status = variables.fresh(Type.NUMBER);
    matched =
        Lists.plus(
            matched, new Goal.Match(Atom.of(name, Lists.concat(key, List.of(value, status)))));
    boolean alwaysHolds =
        function == Countdown.Function.COUNT || function == Countdown.Function.SUM;
    if (!alwaysHolds) {
      Expression holds = Expressions.numeric(ScalarOperator.NOT_EQUAL, status, Countdown.NO_RESULT);
      computations.add(
          new Goal.Test(
              aggregate
                  .guard()
                  .map(guard -> Expressions.numeric(ScalarOperator.EQUAL, variables.of(guard), 0))
                  .map(unchosen -> Expressions.numeric(ScalarOperator.BIT_OR, holds, unchosen))
                  .orElse(holds)));
    }
    Expression code = alwaysHolds ? status : Expressions.numeric(ScalarOperator.MAX, status, 0);
    equate(
        aggregate.result(),
        isExtreme || function == Countdown.Function.COUNT
            ? value
            : new Expression.Raise(code, value));
  }
}
