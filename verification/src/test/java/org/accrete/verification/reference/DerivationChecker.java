package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.why.Explanation;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;

/**
 * Checks an explanation from its texts alone, with the reference evaluator. It shares only the
 * parser and the type checker with the code that found the explanation.
 */
public final class DerivationChecker {
  private static final String CITED = "cited ";
  private static final Pattern ARGUMENT = Pattern.compile("\"(?:\\\\.|[^\"\\\\])*\"|[^(), ]+");

  private final String text;
  private final Program program;
  private final Map<String, List<List<Value>>> inputs;
  private final Map<String, Set<List<Value>>> model;

  /** A relation's name, and some values for it. */
  private record Row(String relation, List<Value> values) {}

  public DerivationChecker(String text, Map<String, List<List<Value>>> inputs) {
    this.text = text;
    this.program = Compiler.compile(Example.FILE, text);
    this.inputs = inputs;
    this.model = evaluate(program);
  }

  /** The rows of every relation that the answer depends on. */
  public Map<String, Set<List<Value>>> model() {
    return model;
  }

  /** Fails unless the explanation is about this fact, and all that it says is true. */
  public void check(String fact, Explanation explanation) {
    Row asked = asRead(fact);
    assertEquals(asked, asRead(explanation.fact()));
    assertEquals(holds(asked), !explanation.steps().isEmpty(), "whether the fact holds");
    if (holds(asked)) {
      assertEquals(explanation.fact(), explanation.steps().getLast().fact());
      checkSteps(explanation.steps());
    } else {
      checkObstacles(asked, explanation);
    }
  }

  private void checkSteps(List<Explanation.Step> steps) {
    Set<Integer> used = new HashSet<>();
    for (int at = 0; at < steps.size(); at++) {
      Explanation.Step step = steps.get(at);
      int earlier = at;
      assertTrue(step.because().stream().allMatch(each -> each < earlier), "circular: " + step);
      used.addAll(step.because());
      if (step.rule().isEmpty()) {
        assertEquals(List.of(), step.because());
        assertTrue(isGiven(asWritten(step.fact())), "not given: " + step);
      } else {
        checkDerived(step, step.because().stream().map(steps::get).toList());
      }
    }
    assertEquals(steps.size() - 1, used.size(), "steps that the fact does not need");
    checkClaims(steps.stream().flatMap(step -> step.conditions().stream()).toList(), List.of());
  }

  /** The step's rules must give its fact when their atoms can read only the rows that it cites. */
  private void checkDerived(Explanation.Step step, List<Explanation.Step> premises) {
    Row row = asRead(step.fact());
    assertEquals(!step.superseded(), holds(row), "whether it is final: " + step);
    Map<String, DerivedRows> tables = new HashMap<>();
    Set<List<Value>> heads = new HashSet<>();
    for (Explanation.Step premise : premises) {
      boolean isCounted = premise.rule().isEmpty() && isCount(relationOf(premise.fact()));
      Row cited = isCounted ? asWritten(premise.fact()) : asRead(premise.fact());
      if (isCounted) {
        assertEquals(row.relation, cited.relation);
        heads.add(cited.values);
      } else {
        tables
            .computeIfAbsent(CITED + cited.relation, _ -> new DerivedRows(Relation.Mark.NONE))
            .add(cited.values);
      }
    }
    tables.values().forEach(DerivedRows::publish);
    BodySolver solver =
        new BodySolver(name -> tables.computeIfAbsent(name, this::finalRows), budget());
    List<String> named = step.rule().orElseThrow().lines().toList();
    for (Rule rule : rulesOf(row.relation)) {
      if (named.contains(rule.text())) {
        solver.solve(
            readingCitedRows(rule.body(), step.omitted() == 0),
            Bindings.NONE,
            found -> heads.add(found.values(rule.head().arguments())));
      }
    }
    if (isCount(row.relation)) {
      long values = heads.stream().filter(head -> keyOf(head).equals(keyOf(row.values))).count();
      assertTrue(
          values > 0 && Value.of(values + step.omitted()).compareTo(row.values.getLast()) >= 0,
          "too few values: " + step);
    } else {
      assertTrue(heads.contains(row.values), "does not follow: " + step);
    }
  }

  /** A negation, and an aggregate within another, still read whole relations. */
  private static List<Literal> readingCitedRows(List<Literal> body, boolean inAggregatesToo) {
    return body.stream()
        .<Literal>map(literal ->
            switch (literal) {
              case Literal.Atom atom -> new Literal.Atom(CITED + atom.relation(), atom.arguments());
              case Literal.Aggregate whole when inAggregatesToo ->
                  new Literal.Aggregate(
                      whole.function(),
                      whole.result(),
                      whole.value(),
                      readingCitedRows(whole.body(), false),
                      whole.outer(),
                      whole.locals(),
                      whole.repeated(),
                      whole.fraction(),
                      whole.guard());
              default -> literal;
            })
        .toList();
  }

  private void checkObstacles(Row asked, Explanation explanation) {
    assertEquals(
        rulesOf(asked.relation).stream().map(Rule::text).toList(),
        explanation.obstacles().stream().flatMap(each -> each.rule().stream()).toList());
    Relation relation = program.relation(asked.relation);
    assertEquals(
        finalRows(asked.relation).rows().stream()
            .filter(row -> relation.mark().improves() && keyOf(row).equals(keyOf(asked.values)))
            .findFirst(),
        explanation.instead().map(row -> asRead(row).values));
    List<Rule> rules = new ArrayList<>(rulesOf(asked.relation));
    for (Explanation.Obstacle obstacle : explanation.obstacles()) {
      if (obstacle.rule().isPresent()) {
        assertEquals(
            gives(rules.removeFirst(), asked), obstacle.fails().isEmpty(), obstacle::toString);
        checkClaims(obstacle.holds(), obstacle.fails().stream().toList());
      }
    }
  }

  /** Whether the rule derives the row from final rows, or for a count any value of its key. */
  private boolean gives(Rule rule, Row row) {
    UnaryOperator<List<Value>> part = all -> isCount(row.relation) ? keyOf(all) : all;
    Set<List<Value>> heads = new HashSet<>();
    Map<String, DerivedRows> tables = new HashMap<>();
    new BodySolver(name -> tables.computeIfAbsent(name, this::finalRows), budget())
        .solve(
            rule.body(),
            Bindings.NONE,
            found -> heads.add(part.apply(found.values(rule.head().arguments()))));
    return heads.contains(part.apply(row.values));
  }

  /** Each text is made the body of a new rule. No program can write an infinity. */
  private void checkClaims(List<String> truths, List<String> falsehoods) {
    List<String> claims =
        Stream.concat(truths.stream(), falsehoods.stream())
            .filter(claim -> !claim.matches("(?s).*\\binf\\b.*"))
            .distinct()
            .toList();
    if (claims.isEmpty()) {
      return;
    }
    StringBuilder probes = new StringBuilder("\n.decl probe(n: number) .output probe\n");
    for (int at = 0; at < claims.size(); at++) {
      probes.append("probe(" + at + ") :- " + claims.get(at) + ".\n");
    }
    Set<List<Value>> held = evaluate(Compiler.compile(Example.FILE, text + probes)).get("probe");
    for (int at = 0; at < claims.size(); at++) {
      boolean isTrue = Objects.requireNonNull(held).contains(List.of(Value.of(at)));
      assertEquals(truths.contains(claims.get(at)), isTrue, claims.get(at));
      assertEquals(falsehoods.contains(claims.get(at)), !isTrue, claims.get(at));
    }
  }

  private Map<String, Set<List<Value>>> evaluate(Program whole) {
    Set<String> needed = whole.neededRelations();
    List<Relation> counted =
        whole.relations().stream()
            .map(each ->
                new Relation(
                    each.name(),
                    each.columns(),
                    each.mark(),
                    each.inputs(),
                    each.outputs(),
                    needed.contains(each.name()),
                    each.assertion(),
                    each.ordering()))
            .toList();
    Program showingAll =
        new Program(
            counted, whole.rules(), whole.facts(), whole.strata(), List.of(), List.of(), List.of());
    Outcome outcome = ReferenceEvaluator.evaluate(showingAll, inputs, budget());
    return assertInstanceOf(Outcome.Fixpoint.class, outcome).relations();
  }

  private DerivedRows finalRows(String relation) {
    DerivedRows rows = new DerivedRows(Relation.Mark.NONE);
    model.getOrDefault(relation, Set.of()).forEach(rows::add);
    rows.publish();
    return rows;
  }

  private boolean holds(Row row) {
    return model.getOrDefault(row.relation, Set.of()).contains(row.values);
  }

  private boolean isGiven(Row row) {
    return inputs.getOrDefault(row.relation, List.of()).contains(row.values)
        || program.factsOf(row.relation).stream()
            .anyMatch(fact -> Bindings.NONE.values(fact.values()).equals(row.values));
  }

  private boolean isCount(String relation) {
    return program.relation(relation).mark() == Relation.Mark.COUNT;
  }

  private List<Rule> rulesOf(String relation) {
    return program.rules().stream()
        .filter(rule -> rule.head().relation().equals(relation))
        .toList();
  }

  private Row asRead(String fact) {
    return parse(fact, Relation::readTypes);
  }

  private Row asWritten(String fact) {
    return parse(fact, Relation::types);
  }

  /** Reads the values by itself, since the language has no numeral for an infinity. */
  private Row parse(String fact, Function<Relation, List<Type>> typesOf) {
    String name = relationOf(fact);
    List<Type> types = typesOf.apply(program.relation(name));
    List<Value> values = new ArrayList<>();
    Matcher argument = ARGUMENT.matcher(fact.substring(name.length()));
    while (argument.find()) {
      String word = argument.group();
      values.add(
          switch (types.get(values.size())) {
            case NUMBER, UNSIGNED -> new Value.Whole(new BigInteger(word));
            case FLOAT -> new Value.Real(Double.parseDouble(word.replace("inf", "Infinity")));
            case SYMBOL -> symbol(word.substring(1, word.length() - 1).translateEscapes());
          });
    }
    assertEquals(types.size(), values.size(), fact);
    return new Row(name, values);
  }

  /** A lone surrogate stands for a byte that is not UTF-8. */
  private static Value symbol(String text) {
    StringBuilder bytes = new StringBuilder();
    text.codePoints()
        .forEach(point ->
            bytes.append(
                point >= 0xdc80 && point <= 0xdcff
                    ? Character.toString(point & 0xff)
                    : ((Value.Symbol) Value.of(Character.toString(point))).bytes()));
    return new Value.Symbol(bytes.toString());
  }

  private static String relationOf(String fact) {
    return fact.substring(0, fact.indexOf('('));
  }

  private static List<Value> keyOf(List<Value> row) {
    return row.subList(0, row.size() - 1);
  }

  private static StepBudget budget() {
    return new StepBudget(Long.MAX_VALUE);
  }
}
