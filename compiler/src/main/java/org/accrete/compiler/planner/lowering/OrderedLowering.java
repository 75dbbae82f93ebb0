package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.check.SplitRule;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Lowers an ordered recursion to clauses that only ever add rows, and to {@link Countdown}s. Each
 * key is derived as soon as those that it reads are finished, with no rounds. Every row is final
 * when it is derived. The keys on a cycle, and those that read them, wait for ever.
 *
 * <p>A reader must know when it has seen all of a key. If a key has at most one row, it gets either
 * that row or one among the relation's <em>empty keys</em>. Any other relation counts each key's
 * rows down, and tells its readers their number.
 */
final class OrderedLowering {
  private final KeyOrder order;
  private final LoweringScope scope;
  private final KeyLinks keys;

  /** The relations with one rule, which gives each key one binding. They need no countdown. */
  private final Set<String> direct = new HashSet<>();

  private final Map<String, String> emptyKeys = new HashMap<>();
  private final Map<String, String> sizes = new HashMap<>();
  private final Set<String> growing = new HashSet<>();

  /** The order's relations must have no marks. */
  private OrderedLowering(KeyOrder order, List<SplitRule> rules, LoweringScope scope) {
    this.order = order;
    this.scope = scope;
    keys = new KeyLinks(order, rules, scope);
    for (Relation relation : order.relations()) {
      String name = relation.name();
      emptyKeys.put(name, scope.name("empty keys of", name));
      sizes.put(name, scope.name("number of rows of", name));
      growing.addAll(List.of(name, emptyKeys(name), sizes(name)));
      List<LinkedRule> own = keys.rulesOf(name);
      if (own.size() == 1 && own.getFirst().hasOneLinkPerKey(scope.statistics())) {
        direct.add(name);
      }
    }
    for (int before = -1; direct.size() != before; ) {
      before = direct.size();
      direct.removeAll(
          direct.stream().filter(name -> multiplies(keys.rulesOf(name).getFirst())).toList());
    }
  }

  /**
   * Defines the recursion's relations in the scope, as sets of their final rows.
   *
   * @param guards the conditions that a key of a relation must pass, if it is to be derived
   * @param finished by relation, another with final rows to be added
   */
  static void define(
      KeyOrder written,
      LoweringScope scope,
      BiFunction<String, List<Variable>, List<Literal>> guards,
      Map<String, String> finished,
      Function<String, Definition.Form> forms) {
    Map<Relation, String> unmarked = new LinkedHashMap<>();
    Map<String, String> offers = new HashMap<>();
    for (Relation relation : written.relations()) {
      unmarked.put(plain(relation.name(), relation.readTypes()), relation.name());
      if (relation.mark().improves()) {
        offers.put(relation.name(), scope.name("values for", relation.name()));
        unmarked.put(plain(offers.get(relation.name()), relation.types()), relation.name());
      }
    }
    KeyOrder order = written.over(unmarked, written.rules());
    List<SplitRule> rules = new ArrayList<>();
    for (Rule rule : written.rules()) {
      String head = rule.head().relation();
      Literal.Atom row = new Literal.Atom(offers.getOrDefault(head, head), rule.head().arguments());
      SplitRule split =
          order.split(new Rule(rule.number(), rule.position(), rule.text(), row, rule.body()));
      rules.add(split.guardedBy(guards.apply(head, split.key())));
    }
    for (Relation relation : written.relations()) {
      String name = relation.name();
      Optional.ofNullable(offers.get(name))
          .ifPresent(values -> rules.add(order.split(merging(relation, values, order))));
      Optional.ofNullable(finished.get(name))
          .ifPresent(rows -> rules.add(order.split(copying(name, rows, relation.readTypes()))));
    }
    OrderedLowering lowering = new OrderedLowering(order, rules, scope);
    for (Relation relation : order.relations()) {
      String name = relation.name();
      Definition.Form form = written.contains(name) ? forms.apply(name) : new Definition.Free();
      scope.define(
          new Definition(name, relation.types(), Merge.SET, form, lowering.clausesOf(relation)));
    }
  }

  /** A relation of the planner's own. */
  static Relation plain(String name, List<Type> types) {
    List<Relation.Column> columns =
        types.stream().map(type -> new Relation.Column("", type)).toList();
    return new Relation(name, columns, Mark.NONE, List.of(), List.of(), false, Optional.empty());
  }

  /** A rule that gives the relation every row of the other. */
  static Rule copying(String relation, String other, List<Type> types) {
    List<Term> row = row(types);
    return rule(new Literal.Atom(relation, row), List.of(new Literal.Atom(other, row)));
  }

  private static List<Term> row(List<Type> types) {
    return Lists.upTo(types.size()).stream()
        .<Term>map(at -> new Variable("#" + at, types.get(at)))
        .toList();
  }

  static Rule rule(Literal.Atom head, List<Literal> body) {
    return new Rule(Clause.NO_RULE, new SourcePosition("", 0, 0), "", head, body);
  }

  /** A merged column is an aggregate over the values that its rules derive. */
  private static Rule merging(Relation relation, String values, KeyOrder order) {
    List<Term> row = row(relation.types());
    List<Term> group = row.subList(0, row.size() - 1);
    Variable result = new Variable("#merged", relation.readTypes().getLast());
    boolean counts = relation.mark() == Mark.COUNT;
    List<Literal> body = new ArrayList<>();
    body.add(
        order.keyColumns(values).size() == group.size()
            ? new Literal.Atom(KeyOrder.possibleKeys(values), group)
            : new Literal.Atom(
                values, Lists.plus(group, new Variable("#any", row.getLast().type()))));
    body.add(
        Literal.Aggregate.of(
            Literal.Aggregate.Function.valueOf(relation.mark().name()),
            result,
            Optional.of(row.getLast()).filter(_ -> !counts),
            new Literal.Atom(values, row),
            row.getLast().variables()));
    if (counts) {
      body.add(new Literal.Test(result));
    }
    return rule(new Literal.Atom(relation.name(), Lists.plus(group, result)), body);
  }

  private boolean multiplies(LinkedRule rule) {
    return rule.split().body().waiting().stream()
        .map(SplitBody.Waiting::literal)
        .anyMatch(each ->
            each instanceof Literal.Range
                || (each instanceof Literal.Atom atom
                    && !(contains(atom.relation()) && hasOneRowPerKey(atom.relation()))));
  }

  private List<Clause> clausesOf(Relation relation) {
    String name = relation.name();
    List<Type> keyTypes = Lists.pick(relation.types(), keyColumns(name));
    List<Clause> outside = keys.readWithoutRules(name);
    String announced = scope.name("keys of", name);
    List<Clause> rows = new ArrayList<>();
    List<Clause> empty = new ArrayList<>();
    Map<LinkedRule, CountedBody> bodies = new LinkedHashMap<>();
    for (LinkedRule rule : keys.rulesOf(name)) {
      Goal asked = new Goal.Match(Atom.of(announced, rule.key()));
      CountedBody body =
          new CountedBody(
              this,
              rule,
              rule.links(),
              rule.split().key(),
              asked,
              rule.links().goals(),
              rule.split().head().arguments());
      bodies.put(rule, body);
      rows.add(rule.clause(name, body.values(), body.matched()));
      body.missed().forEach(goals -> empty.add(rule.clause(emptyKeys(name), rule.key(), goals)));
    }
    if (direct.contains(name)) {
      for (Clause read : outside) {
        List<Register> key = read.head().variables();
        empty.add(
            read.and(new Goal.Absent(Atom.of(keys.possible(name), key)))
                .deriving(emptyKeys(name), key));
      }
      scope.define(
          new Definition(emptyKeys(name), keyTypes, Merge.SET, new Definition.Free(), empty));
      return rows;
    }
    List<Clause> all =
        new ArrayList<>(List.of(Clause.copying(announced, keys.possible(name), keyTypes)));
    outside.forEach(read -> all.add(read.deriving(announced, read.head().variables())));
    scope.define(Definition.of(Merge.SET, all));
    defineSizes(relation, bodies);
    if (!hasOneRowPerKey(name)) {
      return rows;
    }
    scope.define(
        Definition.of(
            Merge.SET, List.of(keysWithSize(emptyKeys(name), name, ScalarOperator.EQUAL))));
    return List.of(keysWithSize(name, name, ScalarOperator.NOT_EQUAL));
  }

  /** For a relation that is all key, the keys whose number of matches compares so with 0. */
  private Clause keysWithSize(String head, String relation, ScalarOperator comparison) {
    Variables variables = new Variables();
    List<Register> key = variables.fresh(order.relation(relation).types());
    Register size = variables.fresh(Type.NUMBER);
    return new Clause(
        Clause.NO_RULE,
        variables,
        Atom.of(head, key),
        List.of(
            new Goal.Match(Atom.of(sizes(relation), Lists.plus(key, size))),
            new Goal.Test(Expressions.numeric(comparison, size, 0))));
  }

  /** All the rules share one countdown, whose rows have room for the identity of any. */
  private void defineSizes(Relation relation, Map<LinkedRule, CountedBody> bodies) {
    String name = relation.name();
    List<Integer> valueColumns = Lists.without(Lists.upTo(relation.arity()), keyColumns(name));
    List<Type> shared =
        Padding.covering(
            bodies.values().stream()
                .map(body -> body.identity().stream().map(Register::type).toList())
                .toList());
    List<Clause> rows = new ArrayList<>();
    int number = 0;
    for (Map.Entry<LinkedRule, CountedBody> each : bodies.entrySet()) {
      Variables variables = each.getKey().variables();
      CountedBody body = each.getValue();
      List<Goal> constants = new ArrayList<>();
      List<Register> identity =
          new ArrayList<>(Padding.fill(shared, body.identity(), variables, constants));
      if (bodies.size() > 1) {
        identity.add(variables.fresh(Type.NUMBER));
        constants.add(new Goal.Define(identity.getLast(), Expressions.number(number++)));
      }
      rows.addAll(
          body.rows(sizes(name), identity, constants, Lists.pick(body.values(), valueColumns)));
    }
    defineCountdown(
        rows,
        countdown(
            keyColumns(name).size(),
            valueColumns.size(),
            Countdown.Function.COUNT,
            !valueColumns.isEmpty(),
            0,
            bodies.size()));
  }

  boolean contains(String relation) {
    return order.contains(relation);
  }

  List<Integer> keyColumns(String relation) {
    return order.keyColumns(relation);
  }

  boolean hasOneRowPerKey(String relation) {
    return direct.contains(relation)
        || keyColumns(relation).size() == order.relation(relation).arity();
  }

  /** The finished keys that have no row, of a relation that {@link #hasOneRowPerKey}. */
  String emptyKeys(String relation) {
    return Objects.requireNonNull(emptyKeys.get(relation));
  }

  /** Each finished key of any other relation, with its number of rows. */
  String sizes(String relation) {
    return Objects.requireNonNull(sizes.get(relation));
  }

  boolean isGrowing(Goal goal) {
    return goal.relation().filter(growing::contains).isPresent();
  }

  String name(String purpose, LinkedRule rule) {
    return scope.name(purpose, rule.relation());
  }

  void define(Definition helper) {
    growing.add(scope.define(helper));
  }

  /** One that reports a group which waits for ever under the recursion's last rule. */
  Countdown countdown(
      int groupColumns,
      int valueColumns,
      Countdown.Function function,
      boolean distinct,
      double fraction,
      int announcements) {
    return new Countdown(
        groupColumns,
        valueColumns,
        function,
        distinct,
        fraction,
        announcements,
        order.rules().stream().mapToInt(Rule::number).max().orElseThrow());
  }

  void defineCountdown(List<Clause> rows, Countdown countdown) {
    define(Definition.of(Merge.COUNTDOWN, rows).by(new Definition.CountedDown(countdown)));
  }
}
