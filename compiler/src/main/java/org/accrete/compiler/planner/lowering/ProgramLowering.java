package org.accrete.compiler.planner.lowering;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.accrete.compiler.check.AskedKeys;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;

/**
 * Turns a checked program into a logical one, with only the relations that its answers depend on.
 */
public final class ProgramLowering {
  private final PlanningContext context;
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, RelationStats> inputs = new LinkedHashMap<>();
  private final Set<String> readLater = new HashSet<>();
  private final List<Stratum> needed = new ArrayList<>();
  private final List<KeyOrder> orders = new ArrayList<>();
  private final List<StepRules> stepped = new ArrayList<>();

  /**
   * A logical program, with what it is planned from.
   *
   * @param inputs the rows of each relation that the logical program does not define
   * @param rules those that the answers depend on, each after those that it reads
   * @param orders of the recursions among them that are ordered by keys
   * @param stepped those that go by steps
   */
  public record Lowered(
      LogicalProgram program,
      Map<String, RelationStats> inputs,
      ProgramStatistics statistics,
      List<Rule> rules,
      List<KeyOrder> orders,
      List<StepRules> stepped) {}

  private ProgramLowering(
      Program written,
      List<String> answers,
      Map<String, RelationStats> finished,
      PlanningContext context) {
    Program program = AskedKeys.restrict(written);
    this.context = context;
    program.relations().forEach(relation -> relations.put(relation.name(), relation));
    Map<String, List<Fact>> facts = program.facts().stream().collect(groupingBy(Fact::relation));
    Set<String> wanted = new HashSet<>(answers);
    for (Stratum stratum : program.strata().reversed()) {
      if (stratum.relations().stream()
          .anyMatch(name -> wanted.contains(name) || readLater.contains(name))) {
        needed.add(stratum);
        stratum.rules().stream()
            .flatMap(rule -> LiteralTranslator.of(rule).body().relations())
            .filter(name -> !stratum.relations().contains(name))
            .forEach(readLater::add);
        for (String name : stratum.relations()) {
          RelationStats rows = finished.get(name);
          if (rows == null) {
            addInput(relation(name), stratum, facts.getOrDefault(name, List.of()));
          } else {
            inputs.put(name, rows);
          }
        }
      }
    }
  }

  /** Just the {@link Lowered#inputs}. */
  public static Map<String, RelationStats> inputs(
      Program program, List<String> answers, PlanningContext context) {
    return new ProgramLowering(program, answers, Map.of(), context).inputs;
  }

  public static Lowered lower(Program program, List<String> answers, PlanningContext context) {
    return lower(program, answers, Map.of(), context);
  }

  /** The same, where these relations have been derived already. */
  static Lowered lower(
      Program program,
      List<String> answers,
      Map<String, RelationStats> finished,
      PlanningContext context) {
    ProgramLowering lowering = new ProgramLowering(program, answers, finished, context);
    ProgramStatistics statistics = new ProgramStatistics(lowering.inputs, context);
    RelationNames names = new RelationNames("lowered");
    List<Definition> definitions = new ArrayList<>();
    for (Stratum stratum : lowering.needed.reversed()) {
      Cancellation.check();
      List<Definition> lowered =
          lowering.lower(stratum, new LoweringScope(statistics, names, stratum.relations()));
      statistics.update(new LogicalProgram(lowered, List.of()));
      definitions.addAll(lowered);
    }
    List<Rule> rules =
        lowering.needed.reversed().stream()
            .flatMap(each -> Lists.concat(lowering.schedulesOf(each), each.rules()).stream())
            .filter(rule -> !AskedKeys.isAskedKeys(rule.head().relation()))
            .toList();
    return new Lowered(
        new LogicalProgram(definitions, answers),
        lowering.inputs,
        statistics,
        rules,
        lowering.orders,
        lowering.stepped);
  }

  private List<Rule> schedulesOf(Stratum stratum) {
    return stepped.stream()
        .filter(each -> each.order().contains(stratum.relations().getFirst()))
        .flatMap(each -> each.schedules().stream())
        .toList();
  }

  private List<Definition> lowerStepped(Stratum stratum, StepOrder order, LoweringScope scope) {
    List<Rule> readers =
        needed.stream()
            .takeWhile(each -> !each.equals(stratum))
            .flatMap(each -> each.rules().stream())
            .toList();
    StepRules rules = new StepRules(order, scope, this::copiesOfGiven, readers);
    stepped.add(rules);
    var method =
        new Definition.BySteps(
            Lists.concat(stratum.relations(), rules.inputsAfter(RecursionStep.NONE)));
    for (Relation each : order.relations()) {
      scope.define(
          new Definition(each.name(), each.readTypes(), Merge.SET, form(each), List.of(), method));
    }
    return scope.definitions();
  }

  private List<Clause> copiesOfGiven(Relation relation) {
    String given = givenName(relation.name());
    return inputs.containsKey(given)
        ? List.of(Clause.copying(relation.name(), given, relation.types()))
        : List.of();
  }

  private List<Definition> lowerOrdered(Stratum stratum, LoweringScope scope) {
    List<Rule> rules = new ArrayList<>(stratum.rules());
    stratum.relations().stream()
        .filter(name -> inputs.containsKey(givenName(name)))
        .forEach(name ->
            rules.add(OrderedLowering.copying(name, givenName(name), relation(name).types())));
    KeyOrder order =
        KeyOrder.of(new Stratum(stratum.relations(), rules, true), this::relation).orElseThrow();
    orders.add(order);
    // The planner may have to derive these in another way, so no pass may read their clauses
    // instead.
    boolean keepsNames = order.allowsPlainCycles();
    OrderedLowering.define(
        order,
        scope,
        (_, _) -> List.of(),
        Map.of(),
        name ->
            keepsNames && !relation(name).isRequired()
                ? new Definition.Stored(new Seal.Temporary())
                : form(relation(name)));
    return scope.definitions();
  }

  private List<Definition> lower(Stratum stratum, LoweringScope scope) {
    if (stratum.isOrdered()) {
      return StepOrder.of(stratum, this::relation)
          .map(order -> lowerStepped(stratum, order, scope))
          .orElseGet(() -> lowerOrdered(stratum, scope));
    }
    Map<String, List<Rule>> rules =
        stratum.rules().stream().collect(groupingBy(rule -> rule.head().relation()));
    for (String name : Lists.without(stratum.relations(), inputs.keySet())) {
      Relation relation = relation(name);
      List<Clause> clauses = new ArrayList<>(copiesOfGiven(relation));
      for (Rule rule : rules.getOrDefault(name, List.of())) {
        clauses.addAll(
            new RuleLowering(LiteralTranslator.of(rule), scope, RuleLowering.Mode.DERIVE)
                .clauses());
      }
      if (relation.ordering().isLimited() && !clauses.isEmpty()) {
        clauses = List.of(limited(relation, clauses, scope));
      }
      scope.define(
          new Definition(name, relation.types(), merge(relation), form(relation), clauses));
    }
    return scope.definitions();
  }

  /** A clause that derives the first few of each group's rows, which it has numbered. */
  private static Clause limited(Relation relation, List<Clause> clauses, LoweringScope scope) {
    Ordering ordering = relation.ordering();
    List<SortKey> keys =
        ordering.keys().stream().filter(key -> !ordering.per().contains(key.column())).toList();
    List<Integer> columns =
        Lists.concat(ordering.per(), keys.stream().map(SortKey::column).toList());
    String first = scope.name("first rows of", relation.name());
    List<Clause> weighted = new ArrayList<>();
    for (Clause clause : clauses) {
      Register weight = clause.variables().fresh(Type.NUMBER);
      weighted.add(
          clause.with(
              Atom.of(first, Lists.plus(clause.head().at(columns), weight)),
              Lists.plus(clause.body(), new Goal.Define(weight, Expressions.number(1)))));
    }
    List<SortKey> order =
        keys.stream()
            .map(key -> new SortKey(columns.indexOf(key.column()), key.descending()))
            .toList();
    scope.define(
        Definition.of(Merge.SET, weighted)
            .by(new Definition.RunningTotal(ordering.per().size(), order, ordering.limit())));

    Clause copy = Clause.copying(relation.name(), first, relation.types());
    return copy.with(copy.head(), List.of(new Goal.Match(Atom.of(first, copy.head().at(columns)))));
  }

  /**
   * A set with no rules is an input as it is. Any other relation copies the rows that it is given.
   */
  private void addInput(Relation relation, Stratum stratum, List<Fact> facts) {
    List<RelationSource> sources = new ArrayList<>();
    if (relation.isInput()) {
      sources.addAll(
          RelationSource.OfTable.stored(context.stored().getOrDefault(relation.name(), List.of())));
    }
    for (RowBlock block : context.supplied().getOrDefault(relation.name(), List.of())) {
      sources.add(RelationSource.OfBlock.whole(block));
    }
    if (!facts.isEmpty()) {
      sources.add(
          RelationSource.OfBlock.whole(Fact.block(relation, facts, new SymbolDictionary())));
    }
    boolean isInput =
        stratum.rules().isEmpty()
            && !relation.mark().improves()
            && !relation.isRequired()
            && !relation.ordering().isLimited();
    RelationStats given =
        new RelationStats(
            isInput ? relation.name() : givenName(relation.name()),
            relation.types(),
            sources,
            context);
    if (isInput || given.rows() > 0) {
      inputs.put(given.name(), given);
    }
  }

  /** The input that holds the stored and given rows of a relation that is not just those. */
  public static String givenName(String relation) {
    return "given " + relation;
  }

  static Merge merge(Relation relation) {
    return switch (relation.mark()) {
      case NONE, UNION -> Merge.SET;
      case MIN -> Merge.MIN;
      case MAX -> Merge.MAX;
      case COUNT -> Merge.COUNT;
    };
  }

  private Definition.Form form(Relation relation) {
    if (!relation.isRequired()) {
      return new Definition.Free();
    }
    boolean isLast = !readLater.contains(relation.name());
    return new Definition.Stored(
        relation.isOutput() ? new Seal.Output(relation.name(), isLast) : new Seal.Temporary());
  }

  private Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }
}
