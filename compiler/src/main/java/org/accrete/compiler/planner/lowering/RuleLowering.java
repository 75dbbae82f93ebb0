package org.accrete.compiler.planner.lowering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Splits one rule into branches that have no aggregates, and defines the relations that they read
 * in their place.
 *
 * <p>In an error check, a value that can fail carries its error's code to whatever is computed from
 * it. If an atom, a range or an aggregate needs the value, the check splits instead, into the
 * bindings where it fails and those where it does not. Where it does, the goals that need the value
 * are left out, which counts them as passed. An {@code if} may mention the value and not need it,
 * so a body with one has {@link StandIns}, and leaves nothing out. An error check's goals never
 * fail themselves, so their order cannot matter.
 */
public final class RuleLowering {
  /** With so few ranges and aggregates, or cases, splitting is cheaper than stand-ins. */
  private static final int MOST_SPLITS = 3;

  private static final int MOST_SPLIT_CASES = 64;

  /** What the rule is lowered for. */
  enum Mode {
    DERIVE,
    /** An error check that may split, and gives up if that makes many cases. */
    CHECK,
    /** An error check whose cases do not multiply, at the price of more goals and relations. */
    CHECK_WITH_STAND_INS,
    /** The same as a {@link CheckChain}, for which no join order is chosen by cost. */
    CHECK_IN_A_CHAIN
  }

  private final LiteralTranslator.Translated rule;
  private final LoweringScope scope;
  private final Mode mode;
  private final boolean isCheck;
  private final AggregateLowering aggregation;
  private int branchesMade;

  /** A case, and the part of its body that it has yet to take. */
  record Partial(Branch branch, Body rest) {}

  /** A rule has more cases than any planner should be kept busy with. */
  @SuppressWarnings("serial")
  public static final class TooManyCases extends RuntimeException {
    private final int rule;

    TooManyCases(int rule) {
      super("too many aggregates and computed values depend on each other");
      this.rule = rule;
    }

    public int rule() {
      return rule;
    }
  }

  RuleLowering(LiteralTranslator.Translated rule, LoweringScope scope, Mode mode) {
    this.rule = rule;
    this.scope = scope;
    this.mode = mode;
    this.isCheck = mode != Mode.DERIVE;
    this.aggregation = new AggregateLowering(this, scope);
  }

  boolean isCheck() {
    return isCheck;
  }

  String headRelation() {
    return rule.head().relation();
  }

  Variables variables() {
    return rule.variables();
  }

  Clause clause(Atom head, List<Goal> goals) {
    return new Clause(rule.rule(), rule.variables(), head, goals);
  }

  /** Clauses that together derive what the rule does. */
  List<Clause> clauses() {
    return branches(rule.body(), List.of()).stream()
        .map(each -> clause(rule.head(), each.goals()))
        .toList();
  }

  /** Derives, for each group in which the branches met an error, that error's code. */
  List<Clause> errors(String relation, List<Register> group, List<Branch> branches) {
    Register code = variables().named("error", Type.NUMBER);
    return branches.stream()
        .filter(branch -> !branch.errors().isEmpty())
        .map(branch -> clause(Atom.of(relation, Lists.plus(group, code)), branch.failing(code)))
        .toList();
  }

  /** {@code wanted} has the variables that an enclosing aggregate reads. */
  List<Branch> branches(Body written, List<Register> wanted) {
    Body body =
        needsStandIns(written)
            ? SingleDefinitions.of(StandIns.of(written, wanted, variables()), variables())
            : written;
    if (mode == Mode.CHECK_IN_A_CHAIN) {
      return new CheckChain(this, scope, wanted)
          .branches(body, each -> advance(each.branch(), each.rest(), body));
    }
    List<Branch> branches = new ArrayList<>();
    Deque<Partial> waiting = new ArrayDeque<>(List.of(new Partial(Branch.EMPTY, body)));
    while (!waiting.isEmpty()) {
      Cancellation.check();
      Partial partial = waiting.pop();
      List<Partial> next = advance(partial.branch(), partial.rest(), body);
      next.reversed().forEach(waiting::push);
      if (next.isEmpty()) {
        branches.add(partial.branch());
        requireFewCases(++branchesMade);
      }
    }
    return branches;
  }

  void requireFewCases(int cases) {
    if (cases > (mode == Mode.CHECK ? MOST_SPLIT_CASES : ProgramLimits.MAX_ALTERNATIVES)) {
      throw new TooManyCases(rule.rule());
    }
  }

  private boolean needsStandIns(Body body) {
    int splits = body.aggregates().size() + Lists.ofKind(Goal.Range.class, body.goals()).size();
    return isCheck && (mode != Mode.CHECK || splits > MOST_SPLITS || body.mayIgnoreAFailedValue());
  }

  /** Takes one more goal or aggregate into the branch; empty if there is none that it can take. */
  private List<Partial> advance(Branch branch, Body body, Body whole) {
    if (!isCheck && body.aggregates().isEmpty() && !body.goals().isEmpty()) {
      return List.of(new Partial(branch.and(body.goals().toArray(Goal[]::new)), Body.EMPTY));
    }
    Set<Register> bound = Goal.boundSet(branch.goals());
    for (Goal goal : body.goals()) {
      if (bound.containsAll(goal.reads())) {
        Body rest = body.without(goal);
        if (isCheck
            && goal instanceof Goal.Define define
            && goal.canFail()
            && !bound.contains(define.variable())) {
          Body readers = rest.withoutAliasesOf(define.variable(), bound);
          if (readers.onlyComputesFrom(define.variable())) {
            return List.of(withoutSplitting(branch, define, readers));
          }
        }
        return cases(branch, goal, rest).map(each -> new Partial(each, rest)).toList();
      }
    }
    for (Body.Aggregate aggregate : body.aggregates()) {
      if (bound.containsAll(aggregate.group())) {
        Body rest = body.without(aggregate);
        Body witnessed = rest.and(aggregate.witnesses());
        return aggregation.cases(aggregate, branch, whole).stream()
            .map(each ->
                new Partial(each.branch(), each.hasResult() ? witnessed.after(each.goals()) : rest))
            .toList();
      }
    }
    return List.of();
  }

  /**
   * Gives a value that fails a stand-in, of which a stencil or a long formula has many. Tests and
   * definitions that read it raise its error again. A negation also looks for the error's code, in
   * a copy of its relation where that is 0.
   */
  private Partial withoutSplitting(Branch branch, Goal.Define define, Body rest) {
    Expression value = define.value();
    Register code = variables().fresh(Type.NUMBER);
    Function<Register, Expression> raising =
        each -> each.equals(define.variable()) ? new Expression.Raise(code, each) : each;
    List<Goal> goals = new ArrayList<>();
    for (Goal goal : rest.goals()) {
      if (goal instanceof Goal.Absent(Atom atom) && atom.variables().contains(define.variable())) {
        List<Register> row = variables().fresh(atom.types());
        Atom copy = Atom.of(scope.name("copy of", atom.relation()), Lists.plus(row, code));
        Goal original = new Goal.Match(new Atom(atom.relation(), atom.columns(), row));
        scope.define(
            Definition.of(
                Merge.SET,
                List.of(
                    clause(
                        copy, List.of(original, new Goal.Define(code, Expressions.number(0)))))));
        goals.add(new Goal.Absent(Atom.of(copy.relation(), Lists.plus(atom.variables(), code))));
      } else if (goal instanceof Goal.Test(Expression condition)) {
        goals.add(new Goal.Test(Expressions.substitute(condition, raising)));
      } else if (goal instanceof Goal.Define(Register variable, Expression computed)) {
        goals.add(new Goal.Define(variable, Expressions.substitute(computed, raising)));
      } else {
        goals.add(goal);
      }
    }
    Branch computed =
        branch.and(
            new Goal.Define(code, new Expression.ErrorCode(value)),
            new Goal.Define(
                define.variable(), new Expression.OrElse(value, Expressions.zero(value.type()))));
    return new Partial(computed.suspecting(code), new Body(goals, rest.aggregates()));
  }

  private Stream<Branch> cases(Branch branch, Goal goal, Body rest) {
    if (isCheck && goal instanceof Goal.Test(Expression condition) && goal.canFail()) {
      Goal lenient = new Goal.Test(new Expression.OrElse(condition, Expressions.number(1)));
      return Stream.of(branch.and(lenient).suspecting(new Expression.ErrorCode(condition)));
    }
    if (isCheck && goal instanceof Goal.Define(var variable, var value) && goal.canFail()) {
      // One split lets the value be a join key. Where no atom has it, a bound one is only tested.
      Body others = rest.after(branch.goals());
      boolean isTest =
          (branch.hasFailed() && others.certain().contains(variable))
              || (!isMatched(variable, others.goals())
                  && Goal.boundBy(branch.goals()).contains(variable));
      if (isTest) {
        Expression equal = Expressions.numeric(ScalarOperator.EQUAL, variable, value);
        return cases(branch, new Goal.Test(equal), rest);
      }
      Expression error = new Expression.ErrorCode(value);
      Expression guarded = new Expression.OrElse(value, Expressions.zero(value.type()));
      return Stream.of(
          branch.and(
              new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, error, 0)),
              new Goal.Define(variable, guarded)),
          branch.and(new Goal.Test(error)).failedWith(error));
    }
    return Stream.of(branch.and(goal));
  }

  private static boolean isMatched(Register variable, List<Goal> goals) {
    return Lists.ofKind(Goal.Match.class, goals).stream()
        .anyMatch(match -> match.binds().contains(variable));
  }
}
