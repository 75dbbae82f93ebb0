package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/**
 * The counters of a <em>recursion by steps</em>, which aggregates or negates its own relations.
 *
 * <p>One column of each relation is its counter, and the rows that have one value there are a step.
 * A rule reads only its head's step and earlier ones. The rules of one step are stratified into
 * <em>parts</em>, so all that a rule aggregates or negates is finished before it runs.
 */
public final class StepOrder {
  private final Stratum stratum;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final Map<String, Integer> counters;
  private final List<List<String>> parts;
  private final Map<String, Integer> partOf = new HashMap<>();

  StepOrder(Stratum stratum, Function<String, Relation> declared, Map<String, Integer> counters) {
    this.stratum = stratum;
    this.counters = counters;
    stratum.relations().forEach(name -> relations.put(name, declared.apply(name)));
    Map<String, Set<String>> sameStep = new HashMap<>();
    for (Rule rule : stratum.rules()) {
      reads(rule).stream()
          .filter(read -> leastLag(read) == 0)
          .map(StepRead::relation)
          .forEach(
              sameStep.computeIfAbsent(rule.head().relation(), _ -> new LinkedHashSet<>())::add);
    }
    parts =
        StronglyConnectedComponents.of(
            stratum.relations(), name -> sameStep.getOrDefault(name, Set.of()));
    for (int part = 0; part < parts.size(); part++) {
      for (String name : parts.get(part)) {
        partOf.put(name, part);
      }
    }
  }

  /**
   * Empty unless the stratum is one. If finished relations bind every counter, it is a recursion
   * with a {@link KeyOrder} instead, which derives the same rows without waiting for whole steps.
   */
  public static Optional<StepOrder> of(Stratum stratum, Function<String, Relation> declared) {
    if (stratum.isOrdered()
        && CounterSearch.in(stratum, declared).orElse(null)
            instanceof CounterSearch.Found(StepOrder order)) {
      KeyOrder keys = KeyOrder.of(stratum, declared).orElseThrow();
      return Optional.of(order)
          .filter(_ ->
              stratum.relations().stream()
                  .anyMatch(name -> !keys.keyColumns(name).contains(order.counterOf(name))));
    }
    return Optional.empty();
  }

  /** If a column of the stratum looks like a counter, the condition that it fails. */
  public static Optional<String> whyNot(Stratum stratum, Function<String, Relation> declared) {
    return CounterSearch.in(stratum, declared).orElse(null)
            instanceof CounterSearch.Obstacle obstacle
        ? Optional.of(obstacle.reason() + "; " + obstacle.remedy())
        : Optional.empty();
  }

  public List<Relation> relations() {
    return List.copyOf(relations.values());
  }

  public boolean contains(String relation) {
    return relations.containsKey(relation);
  }

  public int counterOf(String relation) {
    return Objects.requireNonNull(counters.get(relation), relation);
  }

  public List<Rule> rules() {
    return stratum.rules();
  }

  /** The relations that depend on each other within a step, each part after those that it reads. */
  public List<List<String>> parts() {
    return parts;
  }

  /** Whether it is a rule of the recursion that also reads it. */
  public boolean isRecursive(Rule rule) {
    return contains(rule.head().relation())
        && rule.body().stream().flatMap(Literal::relations).anyMatch(this::contains);
  }

  public List<StepRead> reads(Rule rule) {
    return reads(rule.head(), rule.body());
  }

  /** The atoms of a body that read their own part of the head's step, which may still grow. */
  public List<Literal.Atom> growingAtoms(Literal.Atom head, List<Literal> body) {
    return reads(head, body).stream()
        .filter(read -> !read.isStrict() && readsOwnPart(head, read))
        .map(read -> (Literal.Atom) read.literal())
        .toList();
  }

  /**
   * For a recursive rule that needs no row of any one step, a body over finished relations that
   * gives the steps at which it may apply. Empty for any other rule.
   */
  public Optional<List<Literal>> scheduleOf(Rule rule) {
    if (!isRecursive(rule) || !drivers(rule).isEmpty()) {
      return Optional.empty();
    }
    List<Literal> finished =
        rule.body().stream()
            .filter(each -> each.relations().noneMatch(this::contains))
            .filter(each -> !(each instanceof Literal.Aggregate))
            .filter(each -> !(each instanceof Literal.Atom) || computesNothing(each.terms()))
            .toList();
    List<Variable> counter = stepOf(rule.head()).variables();
    StepOffsets offsets = StepOffsets.from(stepOf(rule.head()), rule.body());
    // What cannot fail comes first, since the rule's other conditions might excuse an error.
    return Stream.of(finished.stream().filter(each -> cannotFail(each, offsets)).toList(), finished)
        .map(some -> Evaluable.from(List.of(), connected(counter, some)))
        .filter(body -> body.variables().containsAll(counter))
        .map(Evaluable::literals)
        .findFirst();
  }

  /** The term in the atom's counter. */
  public Term stepOf(Literal.Atom atom) {
    return atom.arguments().get(counterOf(atom.relation()));
  }

  /** False if finished relations or constants bound the counter on every cycle that raises it. */
  public boolean mayNeverEnd() {
    List<Rule> open =
        rules().stream().filter(rule -> !drivers(rule).isEmpty() && !isBounded(rule)).toList();
    Set<String> endless = relations.keySet();
    while (true) {
      Set<String> next = new HashSet<>();
      for (int before = -1; next.size() > before; ) {
        Cancellation.check();
        before = next.size();
        for (Rule rule : open) {
          boolean goesOn = true;
          for (StepRead read : drivers(rule)) {
            goesOn &= (leastLag(read) == 0 ? next : endless).contains(read.relation());
          }
          if (goesOn) {
            next.add(rule.head().relation());
          }
        }
      }
      if (next.equals(endless)) {
        return !next.isEmpty();
      }
      endless = next;
    }
  }

  /** Why the counters do not put the recursion in order, though no rule reads a later step. */
  Optional<CounterSearch.Obstacle> obstacle() {
    for (Rule rule : rules()) {
      List<StepRead> reads = reads(rule);
      for (StepRead read : reads) {
        if ((read.isStrict() || !readsOneStep(read)) && readsOwnPart(rule.head(), read)) {
          return Optional.of(
              new CounterSearch.Obstacle(
                  read.literal(),
                  "`%s` is read at the head's own step, where it depends on `%s` and is not finished"
                      .formatted(read.relation(), rule.head().relation()),
                  "read it at an earlier step, or derive the head at the next one"));
        }
      }
      if (!reads.isEmpty() && drivers(rule).isEmpty() && scheduleOf(rule).isEmpty()) {
        return Optional.of(
            new CounterSearch.Obstacle(
                reads.getFirst().literal(),
                "nothing says at which steps the rule applies",
                "bind the head's counter by an atom of the recursion, give or take a constant, or"
                    + " by a finished relation"));
      }
    }
    return Optional.empty();
  }

  private List<StepRead> reads(Literal.Atom head, List<Literal> body) {
    return StepRead.in(body, StepOffsets.from(stepOf(head), body), this::contains);
  }

  /** The atoms without a row of whose step the rule derives nothing. */
  private List<StepRead> drivers(Rule rule) {
    return reads(rule).stream().filter(read -> !read.isStrict() && readsOneStep(read)).toList();
  }

  private boolean readsOneStep(StepRead read) {
    return read.lag(counterOf(read.relation())).isPresent();
  }

  private long leastLag(StepRead read) {
    return read.leastLag(counterOf(read.relation())).orElseThrow();
  }

  private boolean readsOwnPart(Literal.Atom head, StepRead read) {
    return leastLag(read) == 0
        && Objects.equals(partOf.get(head.relation()), partOf.get(read.relation()));
  }

  private boolean isBounded(Rule rule) {
    StepOffsets offsets = StepOffsets.from(stepOf(rule.head()), rule.body());
    List<Literal> finished =
        rule.body().stream()
            .filter(each -> each.relations().noneMatch(this::contains))
            .filter(each -> !(each instanceof Literal.Atom) || computesNothing(each.terms()))
            .toList();
    Set<Variable> finite = Evaluable.from(List.of(), finished).variables();
    return offsets.onlyStep().isPresent()
        || finite.stream().anyMatch(each -> offsets.of(each).isPresent())
        || offsets.ceilings().stream().anyMatch(each -> finite.containsAll(each.variables()));
  }

  /** The literals that share variables with these, directly or through others. */
  private static List<Literal> connected(List<Variable> start, List<Literal> literals) {
    Set<Variable> reached = new HashSet<>(start);
    List<Literal> found = new ArrayList<>();
    for (int before = -1; found.size() > before; ) {
      before = found.size();
      for (Literal literal : literals) {
        if (!found.contains(literal) && literal.variables().stream().anyMatch(reached::contains)) {
          found.add(literal);
          reached.addAll(literal.variables());
        }
      }
    }
    return found;
  }

  /** Whether it computes nothing but counters, and perhaps compares them. */
  public static boolean cannotFail(Literal literal, StepOffsets offsets) {
    List<Term> terms =
        literal instanceof Literal.Test(Term.Apply(var operator, List<Term> sides, _))
                && operator.compareTo(ScalarOperator.EQUAL) >= 0
            ? sides
            : literal.terms();
    return !(literal instanceof Literal.Aggregate)
        && terms.stream()
            .allMatch(term -> !(term instanceof Term.Apply) || offsets.of(term).isPresent());
  }

  private static boolean computesNothing(List<Term> terms) {
    return terms.stream().noneMatch(Term.Apply.class::isInstance);
  }
}
