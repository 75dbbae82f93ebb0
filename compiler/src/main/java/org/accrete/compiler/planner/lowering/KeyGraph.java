package org.accrete.compiler.planner.lowering;

import static org.accrete.compiler.planner.logical.Expressions.number;

import java.util.ArrayList;
import java.util.List;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Programs about the cycles among an ordered recursion's keys. They read only finished relations.
 *
 * <p>A <em>node</em> is a relation's number and a key, and a link leads from a node to one that it
 * reads. The graph is taken apart in <em>layers</em>, counted from 1. Each removes the nodes that
 * lead to no cycle. The others are <em>stuck</em>. Those that lead to an aggregate or a negation of
 * a stuck node are <em>blocked</em>, and are the next layer's graph. The rest lead only to plain
 * cycles, so an ordinary recursion can derive them. If all stuck nodes are blocked, some cycle
 * passes through an aggregate or a negation.
 */
public final class KeyGraph {
  private final KeyOrder order;
  private final ProgramStatistics statistics;
  private final List<Relation> relations;
  private final List<Type> keyTypes;
  private final List<Type> nodeTypes;
  private final String identity;

  /** The order's rules include those that copy given rows. */
  public KeyGraph(KeyOrder order, ProgramStatistics statistics) {
    this.order = order;
    this.statistics = statistics;
    relations = List.copyOf(order.relations());
    keyTypes = Padding.covering(relations.stream().map(this::keyTypesOf).toList());
    nodeTypes = Lists.plus(keyTypes, Type.NUMBER);
    identity = "keys" + order.rules().stream().mapToInt(Rule::number).max().orElseThrow();
  }

  List<Type> keyTypesOf(Relation relation) {
    return Lists.pick(relation.types(), order.keyColumns(relation.name()));
  }

  /** The columns that all the keys share. */
  List<Type> keyTypes() {
    return keyTypes;
  }

  public String stuck(int layer) {
    return name("keys that wait", layer);
  }

  public String blocked(int layer) {
    return name("keys that wait for an aggregate", layer);
  }

  public String links(int layer) {
    return name("links between keys", layer);
  }

  String name(String label, int layer) {
    return label
        + " in "
        + relations.getFirst().name()
        + RelationNames.SUFFIX
        + identity
        + "-layer"
        + layer;
  }

  /** A scope whose names are the same each time that it is asked for. */
  LoweringScope scope(String purpose, int layer, List<String> growing) {
    return new LoweringScope(
        statistics, new RelationNames(identity + "-" + purpose + layer), growing);
  }

  /** The statistics then cover the scope's relations. */
  LogicalProgram programOf(LoweringScope scope) {
    LogicalProgram program = new LogicalProgram(scope.definitions(), List.of());
    statistics.update(program);
    return program;
  }

  /** The arguments of an atom of nodes, for this key of the relation. */
  List<Term> node(String relation, List<? extends Term> key) {
    List<Term> node = new ArrayList<>();
    keyTypes.forEach(
        type -> node.add(type == Type.SYMBOL ? new Term.Text("") : new Term.Constant(0, type)));
    List<Integer> places = Padding.places(keyTypes, keyTypesOf(order.relation(relation)));
    Lists.upTo(key.size()).forEach(at -> node.set(places.get(at), key.get(at)));
    return Lists.plus(
        node, new Term.Constant(relations.indexOf(order.relation(relation)), Type.NUMBER));
  }

  private List<Register> node(
      String relation, List<Register> key, Variables variables, List<Goal> goals) {
    Register number = variables.fresh(Type.NUMBER);
    goals.add(new Goal.Define(number, number(relations.indexOf(order.relation(relation)))));
    return Lists.plus(Padding.fill(keyTypes, key, variables, goals), number);
  }

  /** Defines the layer's stuck and blocked nodes. The earlier layers must have been defined. */
  public LogicalProgram layer(int layer) {
    LoweringScope scope = scope("graph", layer, List.of());
    Writer out = new Writer(scope);
    List<Register> from = out.node();
    List<Register> to = out.node();
    Register strict = out.number();
    List<Register> row = Lists.plus(Lists.concat(from, to), strict);
    Goal link = match(links(layer), row);
    if (layer == 1) {
      scope.define(Definition.of(Merge.SET, firstLinks(scope)));
    } else {
      out.set(
          links(layer),
          row,
          List.of(
              match(links(layer - 1), row),
              match(blocked(layer - 1), from),
              match(blocked(layer - 1), to)));
    }

    String nodes = name("keys", layer);
    out.merged(
        Merge.SET, out.clause(nodes, from, List.of(link)), out.clause(nodes, to, List.of(link)));
    String ready = name("keys in order", layer);
    Register kind = out.number();
    List<Goal> announcing =
        new ArrayList<>(
            List.of(
                match(nodes, from), BodyLinks.counting(List.of(link), from, kind, out.variables)));
    List<Register> nothing = out.variables.fresh(Lists.plus(nodeTypes, Type.NUMBER));
    nothing.forEach(each -> announcing.add(new Goal.Define(each, Expressions.zero(each.type()))));
    List<Clause> rows =
        List.of(
            out.clause(ready, Lists.plus(Lists.concat(from, nothing), kind), announcing),
            out.clause(
                ready,
                Lists.plus(row, kind),
                List.of(link, match(ready, to), new Goal.Define(kind, number(Countdown.MATCH)))));
    scope.define(
        Definition.of(Merge.COUNTDOWN, rows)
            .by(
                new Definition.CountedDown(
                    new Countdown(
                        from.size(), 0, Countdown.Function.COUNT, false, 0, 1, Clause.NO_RULE))));
    out.set(stuck(layer), from, List.of(link, new Goal.Absent(Atom.of(ready, from))));
    out.merged(
        Merge.SET,
        out.clause(
            blocked(layer), from, List.of(link, new Goal.Test(strict), match(stuck(layer), to))),
        out.clause(blocked(layer), from, List.of(link, match(blocked(layer), to))));
    return programOf(scope);
  }

  private List<Clause> firstLinks(LoweringScope scope) {
    List<Clause> clauses = new ArrayList<>();
    for (LinkedRule rule :
        new KeyLinks(order, order.rules().stream().map(order::split).toList(), scope).rules()) {
      for (LinkedRule.KeyRead read : rule.reads(order)) {
        List<Goal> goals = new ArrayList<>(read.fromHead());
        Register strict = rule.variables().fresh(Type.NUMBER);
        goals.add(new Goal.Define(strict, number(read.isStrict() ? 1 : 0)));
        List<Register> ends =
            Lists.concat(
                node(rule.relation(), rule.key(), rule.variables(), goals),
                node(read.atom().relation(), read.key(), rule.variables(), goals));
        clauses.add(rule.clause(links(1), Lists.plus(ends, strict), goals));
      }
    }
    return clauses;
  }

  static Goal match(String relation, List<Register> row) {
    return new Goal.Match(Atom.of(relation, row));
  }

  /** Writes clauses that share their variables. */
  final class Writer {
    final Variables variables = new Variables();
    private final LoweringScope scope;

    Writer(LoweringScope scope) {
      this.scope = scope;
    }

    List<Register> node() {
      return variables.fresh(nodeTypes);
    }

    Register number() {
      return variables.fresh(Type.NUMBER);
    }

    Clause clause(String relation, List<Register> row, List<Goal> body) {
      return new Clause(Clause.NO_RULE, variables, Atom.of(relation, row), body);
    }

    void set(String relation, List<Register> row, List<Goal> body) {
      merged(Merge.SET, clause(relation, row, body));
    }

    void merged(Merge merge, Clause... clauses) {
      scope.define(Definition.of(merge, List.of(clauses)).stored());
    }
  }
}
