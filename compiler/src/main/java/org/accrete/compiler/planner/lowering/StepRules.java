package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import org.accrete.compiler.check.StepOffsets;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.check.StepRead;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.plan.Store.Merge;

/**
 * The rules that each step of a recursion applies. Two kinds of ordinary relation are derived
 * beforehand: the starting rows whose step the data decides, and the steps at which a rule applies
 * although the last few were empty.
 */
public final class StepRules {
  private final StepOrder order;
  private final List<Rule> rules = new ArrayList<>();
  private final List<Rule> schedules = new ArrayList<>();
  private final Map<String, Integer> starts = new LinkedHashMap<>();
  private final NavigableSet<Long> fixedStarts = new TreeSet<>();
  private final List<String> kept = new ArrayList<>();

  /** By relation, how many steps back it is read. */
  private final Map<String, Long> depths = new HashMap<>();

  /**
   * Defines in the scope what is derived beforehand.
   *
   * @param given the clauses that copy a relation's facts and stored rows
   * @param readers the rules of later strata that the answers depend on
   */
  StepRules(
      StepOrder order,
      LoweringScope scope,
      Function<Relation, List<Clause>> given,
      List<Rule> readers) {
    this.order = order;
    order.rules().stream().filter(this::applies).forEach(rules::add);
    for (Rule rule : order.rules()) {
      order.scheduleOf(rule).ifPresent(body -> addSchedule(rule, body, scope));
      if (!order.isRecursive(rule)) {
        offsetsIn(rule).onlyStep().ifPresent(fixedStarts::add);
      }
    }
    for (Relation relation : order.relations()) {
      addStartingRows(relation, given.apply(relation), scope);
      if (rules.addAll(KeptRows.rules(relation, order, readers))) {
        kept.add(relation.name());
      }
    }
    for (Rule rule : rules) {
      for (StepRead read : StepRead.in(rule.body(), offsetsIn(rule), order::contains)) {
        lagOf(read).ifPresent(lag -> depths.merge(read.relation(), lag, Math::max));
      }
    }
  }

  /** Whether the steps apply this rule of the program, and so check it for errors. */
  public boolean applies(Rule rule) {
    return order.isRecursive(rule)
        || (order.contains(rule.head().relation()) && offsetsIn(rule).onlyStep().isPresent());
  }

  private void addSchedule(Rule rule, List<Literal> body, LoweringScope scope) {
    String name = "steps of rule " + (rule.number() + 1);
    Literal.Atom head = new Literal.Atom(name, List.of(order.stepOf(rule.head())));
    schedules.add(new Rule(rule.number(), rule.position(), rule.text(), head, body));
    scope.define(Definition.of(Merge.SET, clausesOf(schedules.getLast(), scope)).stored());
    starts.put(name, 0);
  }

  private void addStartingRows(Relation relation, List<Clause> given, LoweringScope scope) {
    List<Clause> clauses = new ArrayList<>(given);
    order.rules().stream()
        .filter(rule -> rule.head().relation().equals(relation.name()) && !applies(rule))
        .forEach(rule -> clauses.addAll(clausesOf(rule, scope)));
    if (!clauses.isEmpty()) {
      String name = "starting rows of " + relation.name();
      scope.define(Definition.of(Merge.SET, clauses).renamedTo(name, clauses).stored());
      starts.put(name, order.counterOf(relation.name()));
      rules.add(OrderedLowering.copying(relation.name(), name, relation.types()));
    }
  }

  private static List<Clause> clausesOf(Rule rule, LoweringScope scope) {
    return new RuleLowering(LiteralTranslator.of(rule), scope, RuleLowering.Mode.DERIVE).clauses();
  }

  public StepOrder order() {
    return order;
  }

  /** Those that were derived from the program's own, and are checked for errors as any rule is. */
  List<Rule> schedules() {
    return schedules;
  }

  List<Rule> rules() {
    return rules;
  }

  /** The relations that name steps which may have rows, each with the column that does. */
  public Map<String, Integer> starts() {
    return starts;
  }

  /** The next step that a starting rule names by a constant. */
  public Optional<Long> fixedStartAfter(RecursionStep last) {
    return Optional.ofNullable(fixedStarts.higher(last.number()));
  }

  /** The relations of which some rows outlast their step. */
  public List<String> kept() {
    return kept;
  }

  /** The finished relations that later steps read. */
  public List<String> inputsAfter(RecursionStep last) {
    List<String> read =
        rules.stream()
            .filter(rule -> offsetsIn(rule).onlyStep().orElse(Long.MAX_VALUE) > last.number())
            .flatMap(rule -> rule.body().stream())
            .flatMap(Literal::relations)
            .filter(name -> !order.contains(name))
            .toList();
    return Lists.concat(read, starts.keySet()).stream().distinct().toList();
  }

  /** The tables of this step and the last few that later steps read. */
  public List<String> carriedBy(RecursionStep step) {
    List<String> tables = new ArrayList<>();
    for (Relation relation : order.relations()) {
      long depth = step.count() == 0 ? 0 : depths.getOrDefault(relation.name(), 0L);
      for (long lag = 0; lag < depth && step.number() - lag >= step.since(); lag++) {
        tables.add(step.rowsOf(relation.name(), lag));
      }
    }
    return tables;
  }

  public List<String> keptBy(RecursionStep step) {
    return kept.stream().flatMap(name -> step.kept(name).stream()).toList();
  }

  /** From the step at which the rule is applied. */
  StepOffsets offsetsIn(Rule rule) {
    Literal.Atom head = rule.head();
    Term step = order.contains(head.relation()) ? order.stepOf(head) : head.arguments().getFirst();
    return StepOffsets.from(step, rule.body());
  }

  Optional<Long> lagOf(StepRead read) {
    return read.lag(order.counterOf(read.relation()));
  }
}
