package org.accrete.verification.reference;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.check.AskedKeys;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.rows.Ordering;

/**
 * Evaluates a program stratum by stratum, applying every rule to everything until nothing changes.
 *
 * <p>The last round of a stratum reads only final values, so exactly its errors count. Strata on
 * which no output depends are not evaluated, and so cannot fail a query.
 *
 * <p>A stratum that aggregates or negates its own relations is evaluated again and again, each time
 * with those reading the result of the time before. That knows nothing of keys, and comes to rest
 * if they have no forbidden cycle. A recursion by steps is evaluated likewise, all its steps at
 * once and with its rules as they are written, so that nothing here knows a step's number.
 */
public final class ReferenceEvaluator {
  private static final String EARLIER = "earlier ";

  private final Map<String, DerivedRows> relations = new HashMap<>();
  private final StepBudget budget;

  private ReferenceEvaluator(Program program, StepBudget budget) {
    program.relations().forEach(each -> relations.put(each.name(), new DerivedRows(each.mark())));
    this.budget = budget;
  }

  /** Throws {@link Undecided} if that takes too long. */
  public static Outcome evaluate(
      Program program, Map<String, List<List<Value>>> inputs, StepBudget budget) {
    Outcome whole = evaluateAll(program, inputs, budget);
    Program asked = whole instanceof Outcome.Fixpoint ? program : AskedKeys.restrict(program);
    // Only a failure among the keys that are asked for counts.
    return asked.equals(program) ? whole : evaluateAll(asked, inputs, budget);
  }

  private static Outcome evaluateAll(
      Program program, Map<String, List<List<Value>>> inputs, StepBudget budget) {
    ReferenceEvaluator reference = new ReferenceEvaluator(program, budget);
    inputs.forEach((name, rows) -> rows.forEach(reference.contents(name)::add));
    for (Fact fact : program.facts()) {
      reference.contents(fact.relation()).add(Bindings.NONE.values(fact.values()));
    }
    return reference.run(program);
  }

  private Outcome run(Program program) {
    List<String> shown =
        program.relations().stream()
            .filter(relation -> relation.isOutput() || relation.printSize())
            .map(Relation::name)
            .toList();
    Set<String> needed = new HashSet<>(shown);
    List<Relation> assertions =
        program.relations().stream().filter(relation -> relation.assertion().isPresent()).toList();
    assertions.forEach(relation -> needed.add(relation.name()));
    for (Stratum stratum : program.strata().reversed()) {
      if (stratum.relations().stream().anyMatch(needed::contains)) {
        reads(stratum).forEach(needed::add);
      }
    }
    Map<String, Ordering> limits =
        program.relations().stream()
            .filter(each -> each.ordering().isLimited())
            .collect(Collectors.toMap(Relation::name, Relation::ordering));
    Set<String> spoiled = new HashSet<>();
    Set<Integer> blamed = new TreeSet<>();
    for (Stratum stratum : program.strata()) {
      if (reads(stratum).anyMatch(spoiled::contains)) {
        spoiled.addAll(stratum.relations());
      } else if (stratum.relations().stream().anyMatch(needed::contains)
          && !derive(stratum, program)) {
        spoiled.addAll(stratum.relations());
        stratum.rules().forEach(rule -> blamed.add(rule.position().line()));
      }
      stratum.relations().stream()
          .filter(limits::containsKey)
          .forEach(name -> {
            DerivedRows first = new DerivedRows(Relation.Mark.NONE);
            SortedRows.of(contents(name).rows(), Objects.requireNonNull(limits.get(name)))
                .forEach(first::add);
            first.publish();
            relations.put(name, first);
          });
    }
    assertions.stream()
        .filter(relation ->
            !spoiled.contains(relation.name()) && !contents(relation.name()).rows().isEmpty())
        .forEach(relation -> blamed.add(relation.assertion().orElseThrow().position().line()));
    Map<String, Set<List<Value>>> answers = new TreeMap<>();
    shown.forEach(name -> answers.put(name, contents(name).rows()));
    return blamed.isEmpty() ? new Outcome.Fixpoint(answers) : new Outcome.EvaluationFails(blamed);
  }

  /** Says whether the stratum has a result that is free of faults. */
  private boolean derive(Stratum stratum, Program program) {
    StepOrder steps = StepOrder.of(stratum, program::relation).orElse(null);
    if (steps != null) {
      return deriveAllSteps(stratum, steps);
    }
    KeyOrder order = KeyOrder.of(stratum, program::relation).orElse(null);
    if (order == null) {
      return saturate(stratum, new BodySolver(this::contents, budget))
          || AskedKeys.isAskedKeys(stratum.relations().getFirst());
    }
    publish(stratum);
    if (new KeyCycles(order, this::contents, budget).anyIsForbidden()) {
      return false;
    }
    Map<String, DerivedRows> given = Map.copyOf(relations);
    while (true) {
      Map<String, DerivedRows> before = Map.copyOf(relations);
      stratum
          .relations()
          .forEach(name -> relations.put(name, Objects.requireNonNull(given.get(name)).copy()));
      boolean sound =
          saturate(stratum, new BodySolver(this::contents, new BodySolver(before::get, budget)));
      if (!differ(stratum.relations(), before)) {
        return sound;
      }
    }
  }

  /** Each round gets at least one more step right. Only the last has no wrong rows. */
  private boolean deriveAllSteps(Stratum stratum, StepOrder order) {
    publish(stratum);
    Map<String, DerivedRows> given = Map.copyOf(relations);
    List<Rule> rules = stratum.rules().stream().map(rule -> readingEarlier(rule, order)).toList();
    while (true) {
      boolean sound = true;
      boolean changed = false;
      for (List<String> part : order.parts()) {
        Map<String, DerivedRows> before = Map.copyOf(relations);
        part.forEach(name -> relations.put(name, Objects.requireNonNull(given.get(name)).copy()));
        Function<String, DerivedRows> reading =
            name ->
                name.startsWith(EARLIER)
                    ? Objects.requireNonNull(before.get(name.substring(EARLIER.length())))
                    : contents(name);
        List<Rule> own =
            rules.stream().filter(rule -> part.contains(rule.head().relation())).toList();
        sound &= saturate(new Stratum(part, own, true), new BodySolver(reading, budget));
        changed |= differ(part, before);
      }
      if (!changed) {
        return sound;
      }
    }
  }

  /** All but the atoms of its own step and part then read the result of the round before. */
  private static Rule readingEarlier(Rule rule, StepOrder order) {
    List<Literal.Atom> growing = order.growingAtoms(rule.head(), rule.body());
    List<Literal> body =
        rule.body().stream()
            .map(each -> growing.contains(each) ? each : each.onRelations(name -> EARLIER + name))
            .toList();
    return new Rule(rule.number(), rule.position(), rule.text(), rule.head(), body);
  }

  private boolean differ(List<String> names, Map<String, DerivedRows> before) {
    return names.stream()
        .anyMatch(
            name -> !contents(name).rows().equals(Objects.requireNonNull(before.get(name)).rows()));
  }

  /** Says whether the fixpoint is free of faults. */
  private boolean saturate(Stratum stratum, BodySolver solver) {
    publish(stratum);
    boolean sound;
    do {
      sound = true;
      for (Rule rule : stratum.rules()) {
        DerivedRows head = contents(rule.head().relation());
        sound &=
            solver.solve(
                rule.body(),
                Bindings.NONE,
                found -> head.add(found.values(rule.head().arguments())));
      }
    } while (publish(stratum) && stratum.recursive());
    return sound;
  }

  private boolean publish(Stratum stratum) {
    boolean changed = false;
    for (String name : stratum.relations()) {
      changed |= contents(name).publish();
      budget.spend(contents(name).rows().size());
    }
    return changed;
  }

  private DerivedRows contents(String name) {
    return Objects.requireNonNull(relations.get(name), name);
  }

  private static Stream<String> reads(Stratum stratum) {
    return stratum.rules().stream().flatMap(rule -> reads(rule.body()));
  }

  private static Stream<String> reads(List<Literal> body) {
    return body.stream()
        .flatMap(literal ->
            switch (literal) {
              case Literal.Atom atom -> Stream.of(atom.relation());
              case Literal.Negation negation -> Stream.of(negation.relation());
              case Literal.Aggregate aggregate -> reads(aggregate.body());
              default -> Stream.empty();
            });
  }
}
