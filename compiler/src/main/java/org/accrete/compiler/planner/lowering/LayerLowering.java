package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Derives an ordered recursion whose keys have plain cycles, one layer of its {@link KeyGraph}
 * after another. No countdown can tell when a cycle has run out of new rows, but the end of a stage
 * can.
 */
public final class LayerLowering {
  private final KeyOrder order;
  private final KeyGraph graph;

  /** By relation, the one that has its rows so far. */
  private Map<String, String> finished = Map.of();

  public LayerLowering(KeyOrder order, KeyGraph graph) {
    this.order = order;
    this.graph = graph;
  }

  /** The relation that has the final rows of all the keys that have been defined. */
  public String rowsOf(String relation) {
    return Objects.requireNonNull(finished.get(relation));
  }

  /** Defines the layer's keys that are not stuck. */
  public LogicalProgram keysInOrder(int layer) {
    UnaryOperator<String> naming = named("%s up to the cycles of layer " + layer);
    Map<Relation, String> renamed = new LinkedHashMap<>();
    Map<String, String> originals = new HashMap<>();
    Map<String, String> earlier = new HashMap<>();
    for (Relation relation : order.relations()) {
      String name = naming.apply(relation.name());
      renamed.put(
          new Relation(
              name,
              relation.columns(),
              relation.mark(),
              List.of(),
              List.of(),
              false,
              Optional.empty()),
          relation.name());
      originals.put(name, relation.name());
      Optional.ofNullable(finished.get(relation.name())).ifPresent(rows -> earlier.put(name, rows));
    }
    List<Rule> rules =
        order.rules().stream()
            .map(rule ->
                rewritten(
                    rule,
                    naming,
                    rule.body().stream().map(each -> each.onRelations(naming)).toList()))
            .toList();
    LoweringScope scope = graph.scope("ordered", layer, List.copyOf(originals.keySet()));
    OrderedLowering.define(
        order.over(renamed, rules),
        scope,
        (relation, key) -> {
          List<Term> node = graph.node(Objects.requireNonNull(originals.get(relation)), key);
          Literal free = absent(graph.stuck(layer), node);
          return layer == 1
              ? List.of(free)
              : List.of(free, new Literal.Atom(graph.blocked(layer - 1), node));
        },
        earlier,
        _ -> new Definition.Stored(new Seal.Temporary()));
    return advance(scope, naming);
  }

  /** Then defines those that are stuck but not blocked, by the rules as they are written. */
  public LogicalProgram keysOnCycles(int layer) {
    UnaryOperator<String> naming = named("%s up to layer " + layer);
    UnaryOperator<String> counting = named("%s on the cycles of layer " + layer);
    UnaryOperator<String> heads =
        name ->
            order.relation(name).mark() == Mark.COUNT ? counting.apply(name) : naming.apply(name);
    LoweringScope scope =
        graph.scope(
            "plain", layer, order.relations().stream().map(Relation::name).map(naming).toList());
    for (Relation relation : order.relations()) {
      String name = relation.name();
      List<Clause> derived = new ArrayList<>();
      for (Rule rule : order.rules()) {
        if (rule.head().relation().equals(name)) {
          List<Term> node =
              graph.node(name, Lists.pick(rule.head().arguments(), order.keyColumns(name)));
          List<Literal> body =
              new ArrayList<>(
                  List.of(
                      new Literal.Atom(graph.stuck(layer), node),
                      absent(graph.blocked(layer), node)));
          rule.body()
              .forEach(each ->
                  body.add(
                      each.onRelations(
                          each instanceof Literal.Atom
                              ? naming
                              : read -> finished.getOrDefault(read, read))));
          derived.addAll(
              new RuleLowering(
                      LiteralTranslator.of(rewritten(rule, heads, body)),
                      scope,
                      RuleLowering.Mode.DERIVE)
                  .clauses());
        }
      }
      Merge merge = ProgramLowering.merge(relation);
      if (merge == Merge.COUNT) {
        String counts = scope.define(Definition.of(merge, derived));
        derived = List.of(Clause.copying(naming.apply(name), counts, relation.readTypes()));
      }
      scope.define(
          Definition.of(
                  merge.ofFacts(),
                  Lists.plus(
                      derived,
                      Clause.copying(naming.apply(name), rowsOf(name), relation.readTypes())))
              .stored());
    }
    return advance(scope, naming);
  }

  private LogicalProgram advance(LoweringScope scope, UnaryOperator<String> naming) {
    finished =
        order.relations().stream()
            .map(Relation::name)
            .collect(Collectors.toMap(name -> name, naming));
    return graph.programOf(scope);
  }

  private UnaryOperator<String> named(String format) {
    return name -> order.contains(name) ? format.formatted(name) : name;
  }

  private static Rule rewritten(Rule rule, UnaryOperator<String> naming, List<Literal> body) {
    return new Rule(
        rule.number(),
        rule.position(),
        rule.text(),
        (Literal.Atom) rule.head().onRelations(naming),
        body);
  }

  private static Literal absent(String relation, List<Term> row) {
    return new Literal.Negation(relation, Lists.upTo(row.size()), row);
  }
}
