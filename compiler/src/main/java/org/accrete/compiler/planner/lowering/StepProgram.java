package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.compiler.check.DependencyGraph;
import org.accrete.compiler.check.StepOffsets;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.check.StepRead;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;

/**
 * One step of a recursion as an ordinary stratified program, whose inputs are the finished
 * relations and the earlier steps. Its relations have no counter.
 */
public final class StepProgram {
  private final StepRules steps;
  private final StepOrder order;
  private final RecursionStep step;
  private final PlanningContext context;
  private final Map<String, RelationStats> inputs = new LinkedHashMap<>();
  private final Map<String, Relation> declared = new HashMap<>();
  private final Map<String, Relation> derived = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  /** For each step that is read, the name of the next. */
  private final Map<String, String> successors = new HashMap<>();

  /** {@code finished} has the rules' inputs, and the tables that the last step left. */
  public StepProgram(
      StepRules steps,
      RecursionStep last,
      RecursionStep step,
      Function<String, RelationStats> finished,
      PlanningContext context) {
    this.steps = steps;
    this.step = step;
    this.context = context;
    order = steps.order();
    Lists.concat(steps.inputsAfter(last), Lists.concat(steps.carriedBy(last), steps.keptBy(last)))
        .forEach(name -> inputs.put(name, finished.apply(name)));
    for (Relation relation : order.relations()) {
      String name = relation.name();
      declared.put(name, relation);
      declare(step.rowsOf(name, 0), withoutCounter(name, relation.types()), relation.mark(), true);
    }
    steps.kept().forEach(name -> declareKept(name, last));
    steps.rules().forEach(this::add);
  }

  /** Its answers are the step's tables. */
  public ProgramLowering.Lowered lowered() {
    List<Relation> relations = new ArrayList<>(derived.values());
    inputs
        .values()
        .forEach(each -> relations.add(relation(each.name(), each.types(), Mark.NONE, false)));
    Program program =
        new Program(
            relations,
            rules,
            List.of(),
            DependencyGraph.strataOf(relations, rules),
            List.of(),
            List.of(),
            List.of());
    List<String> answers =
        relations.stream().filter(Relation::isRequired).map(Relation::name).toList();
    return ProgramLowering.lower(program, answers, inputs, context);
  }

  /** Some of its inputs are steps that were never derived. */
  public List<RelationStats> emptySteps() {
    return inputs.values().stream().filter(each -> each.rows() == 0).toList();
  }

  /** What the next step will read in place of this relation. */
  public String oneStepLater(String relation) {
    return successors.getOrDefault(relation, relation);
  }

  private void declareKept(String name, RecursionStep last) {
    declare(step.newlyKept(name), typesRead(name), Mark.NONE, true);
    for (String merged : Lists.without(step.keptEarlier(name), last.kept(name))) {
      declare(merged, typesRead(name), Mark.NONE, true);
      Lists.without(last.kept(name), step.kept(name))
          .forEach(part -> rules.add(OrderedLowering.copying(merged, part, typesRead(name))));
    }
    declare(before(name), typesRead(name), Mark.NONE, false);
    Lists.plus(last.kept(name), step.newlyKept(name))
        .forEach(part -> rules.add(OrderedLowering.copying(before(name), part, typesRead(name))));
  }

  private void add(Rule rule) {
    StepOffsets offsets = steps.offsetsIn(rule);
    if (offsets.onlyStep().filter(only -> only != step.number()).isPresent()) {
      return;
    }
    StepSubstitution substitution = new StepSubstitution(step.number(), rule.body(), this::reading);
    List<Literal> body = substitution.body(rule.body(), offsets);
    if (body.stream().anyMatch(each -> StepSubstitution.isFalse(each) || cannotHold(each))) {
      return;
    }
    String name = rule.head().relation();
    List<Term> row = substitution.terms(rule.head().arguments(), offsets);
    Literal.Atom head =
        order.contains(name)
            ? new Literal.Atom(step.rowsOf(name, 0), withoutCounter(name, row))
            : new Literal.Atom(step.newlyKept(keptIn(name)), row.subList(1, row.size()));
    rules.add(new Rule(rule.number(), rule.position(), rule.text(), head, body));
  }

  private String keptIn(String head) {
    return steps.kept().stream()
        .filter(name -> KeptRows.nameFor(name).equals(head))
        .findFirst()
        .orElseThrow();
  }

  /** The rule's aggregates would be derived before the stage could see that. */
  private boolean cannotHold(Literal literal) {
    RelationStats rows = literal.relations().findFirst().map(inputs::get).orElse(null);
    if (rows != null && literal instanceof Literal.Atom(String name, List<Term> arguments)) {
      Integer counter = steps.starts().get(name);
      return rows.rows() == 0
          || (counter != null
              && arguments.get(counter) instanceof Term.Constant(long number, Type type)
              && rows.bounds(counter)
                  .filter(each ->
                      number < type.sortable(each.least())
                          || number > type.sortable(each.greatest()))
                  .isPresent());
    }
    return rows != null
        && rows.rows() > 0
        && literal instanceof Literal.Negation negation
        && negation.columns().isEmpty();
  }

  private Literal reading(StepRead read) {
    String name = read.relation();
    if (!order.contains(name)) {
      return read.literal();
    }
    int counter = order.counterOf(name);
    Long lag = steps.lagOf(read).orElse(null);
    if (lag == null) {
      boolean isEarlier = read.leastLag(counter).orElseThrow() > 0;
      return read.literal().onRelations(_ -> isEarlier ? before(name) : upTo(name));
    }
    String rows = step.rowsOf(name, lag);
    if (lag > 0) {
      successors.put(rows, step.rowsOf(name, lag - 1));
      inputs.computeIfAbsent(
          rows,
          _ -> new RelationStats(rows, withoutCounter(name, typesRead(name)), List.of(), context));
    }
    if (read.literal() instanceof Literal.Negation(_, List<Integer> columns, List<Term> terms)) {
      List<Integer> others = Lists.minus(columns, counter);
      return new Literal.Negation(
          rows,
          others.stream().map(column -> column > counter ? column - 1 : column).toList(),
          Lists.pick(terms, Lists.positions(columns, others)));
    }
    return new Literal.Atom(rows, withoutCounter(name, read.literal().terms()));
  }

  private String before(String relation) {
    return relation + " before step " + step.number();
  }

  private String upTo(String relation) {
    String name = relation + " up to step " + step.number();
    if (!derived.containsKey(name)) {
      declare(name, typesRead(relation), Mark.NONE, false);
      Rule earlier = OrderedLowering.copying(name, before(relation), typesRead(relation));
      List<Term> row = new ArrayList<>(earlier.head().arguments());
      row.set(order.counterOf(relation), StepSubstitution.number(step.number()));
      Literal present = new Literal.Atom(step.rowsOf(relation, 0), withoutCounter(relation, row));
      rules.add(earlier);
      rules.add(OrderedLowering.rule(new Literal.Atom(name, row), List.of(present)));
    }
    return name;
  }

  private List<Type> typesRead(String relation) {
    return Objects.requireNonNull(declared.get(relation)).readTypes();
  }

  private <T> List<T> withoutCounter(String relation, List<T> row) {
    return Lists.pick(row, Lists.minus(Lists.upTo(row.size()), order.counterOf(relation)));
  }

  private void declare(String name, List<Type> types, Mark mark, boolean isStored) {
    derived.put(name, relation(name, types, mark, isStored));
  }

  private static Relation relation(String name, List<Type> types, Mark mark, boolean isStored) {
    List<Relation.Column> columns =
        types.stream().map(type -> new Relation.Column("", type)).toList();
    return new Relation(name, columns, mark, List.of(), List.of(), isStored, Optional.empty());
  }
}
