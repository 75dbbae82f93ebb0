package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;

/**
 * The query that finds what keeps each rule from deriving a fact. It binds a rule's head to the
 * fact, adds the body's literals one at a time, and outputs one match of the longest prefix that
 * has any.
 */
final class ObstacleQuery {
  /**
   * Some of a rule's literals.
   *
   * @param furthest an output of one match, if this prefix has some and the next has none
   * @param next what the next prefix adds; nothing if this is the whole body
   */
  private record Prefix(Literal.Atom furthest, List<Literal> holds, List<Literal> next) {}

  private record Attempt(Rule rule, List<Prefix> prefixes) {}

  private static final String NOT_GIVEN = "the input has no such row";

  private final RewrittenProgram program;
  private final Relation relation;
  private final boolean inParts;
  private final List<Attempt> attempts;
  private final Optional<Literal.Atom> instead;

  /**
   * Writes the query.
   *
   * @param inParts false to try only whole bodies. A prefix may lack the test that guards its
   *     arithmetic, and so meet an error that the rule does not
   */
  ObstacleQuery(Program source, Relation relation, boolean inParts) {
    this.program = new RewrittenProgram(source, relation);
    this.relation = relation;
    this.inParts = inParts;
    attempts =
        program.strata().stream()
            .flatMap(stratum -> stratum.rules().stream())
            .filter(rule -> rule.head().relation().equals(relation.name()))
            .map(rule -> new Attempt(rule, prefixes(rule)))
            .toList();
    instead = relation.mark().improves() ? Optional.of(rowOfTheSameKey()) : Optional.empty();
    program.output(program.goal());
  }

  RewrittenProgram program() {
    return program;
  }

  Explanation read(Literal.Atom fact, Findings findings) {
    List<Explanation.Obstacle> obstacles =
        attempts.stream().map(attempt -> obstacle(attempt, findings)).toList();
    return new Explanation(
        findings.text(fact),
        List.of(),
        obstacles.isEmpty() ? List.of(ofGivenRows(NOT_GIVEN)) : obstacles,
        instead.flatMap(output ->
            findings.all(output).stream()
                .map(match -> new Literal.Atom(fact.relation(), match.valuesOf(output.arguments())))
                .map(findings::text)
                .findFirst()));
  }

  private Literal.Atom rowOfTheSameKey() {
    List<Term> goal = program.goal().arguments();
    List<Term> row = Lists.plus(Literals.key(goal), Literals.fresh("kept", goal.getLast().type()));
    List<Literal> body = List.of(program.goal(), new Literal.Atom(relation.name(), row));
    return program.output(program.derive("instead", row, body));
  }

  private List<Prefix> prefixes(Rule rule) {
    List<Literal> named = Literals.withNamedArguments(rule.body(), "");
    List<Term> head = rule.head().arguments();
    List<Term> goal = Literals.row("goal", relation.readTypes());
    List<Literal> open =
        new ArrayList<>(
            Literals.equalities(
                relation.mark() == Relation.Mark.COUNT ? Literals.key(goal) : goal, head));
    open.addAll(named);
    List<Literal> body =
        new ArrayList<>(List.of(new Literal.Atom(program.goal().relation(), goal)));
    body.addAll(takeRenamings(open, body));
    Literal.Atom matches = program.derive("prefix", Literals.variables(List.of(), body), body);
    List<Prefix> prefixes = new ArrayList<>();
    while (true) {
      List<Literal> holds = List.copyOf(body.subList(1, body.size()));
      if (open.isEmpty()) {
        prefixes.add(new Prefix(firstOf(matches, body), holds, List.of()));
        return prefixes;
      }
      List<Literal> next =
          inParts ? List.of(takeNext(open, matches.variables())) : List.copyOf(open);
      open.removeAll(inParts ? List.of() : next);
      List<Literal> added = Lists.concat(next, takeRenamings(open, Lists.concat(body, next)));
      Literal.Atom further =
          program.derive(
              "prefix",
              Literals.variables(matches.arguments(), added),
              Lists.concat(List.of(matches), added));
      String passed = program.derive("passed", List.of(), List.of(further)).relation();
      List<Literal> stops = List.of(matches, new Literal.Negation(passed, List.of(), List.of()));
      Literal.Atom stopped = program.derive("stopped", matches.arguments(), stops);
      prefixes.add(new Prefix(firstOf(stopped, body), holds, next));
      body.addAll(added);
      matches = further;
    }
  }

  private Literal.Atom firstOf(Literal.Atom matches, List<Literal> body) {
    List<Term> choices = Literals.choices(body.subList(1, body.size()));
    List<Term> open = Lists.without(choices, fixedByTheGoal(body));
    return program.output(program.first(matches, List.of(), open));
  }

  /** The variables that were bound before the first atom of the rule, and so have one value. */
  private static List<Term> fixedByTheGoal(List<Literal> body) {
    return Literals.variables(
        List.of(), body.stream().skip(1).takeWhile(Literal.Equality.class::isInstance).toList());
  }

  /** Removes the equations that only give a value to a new variable, and so always hold. */
  private List<Literal> takeRenamings(List<Literal> open, List<Literal> before) {
    List<Literal> taken = new ArrayList<>();
    while (true) {
      List<Term> bound = Literals.variables(List.of(), Lists.concat(before, taken));
      Optional<Literal> next =
          open.stream()
              .filter(each -> each instanceof Literal.Equality && isReady(each, bound))
              .filter(each -> !bound.containsAll(each.variables()))
              .filter(each -> inParts || !Literals.computes(each))
              .findFirst();
      if (next.isEmpty()) {
        return taken;
      }
      open.remove(next.get());
      taken.add(next.get());
    }
  }

  /** Removes a condition that can be tested, or else the atom that is most narrowly looked up. */
  private static Literal takeNext(List<Literal> open, List<? extends Term> bound) {
    Literal next =
        open.stream()
            .filter(each -> isReady(each, bound))
            .max(Comparator.comparingInt(each -> urgency(each, bound)))
            .orElseThrow();
    open.remove(next);
    if (next instanceof Literal.Aggregate aggregate && bound.contains(aggregate.result())) {
      // Its true value says more than that it does not have the wanted one.
      Term.Variable found = Literals.fresh("found" + bound.size(), aggregate.result().type());
      open.addFirst(new Literal.Equality(aggregate.result(), found));
      return Literals.reshaped(aggregate, found, aggregate.value(), aggregate.body());
    }
    return next;
  }

  private static int urgency(Literal literal, List<? extends Term> bound) {
    int known = (int) literal.terms().stream().filter(term -> isKnown(term, bound)).count();
    boolean onlyTests = known == literal.terms().size();
    return switch (literal) {
      case Literal.Atom _ -> onlyTests ? Integer.MAX_VALUE - 1 : known;
      case Literal.Range _ -> onlyTests ? Integer.MAX_VALUE : -1;
      default -> Integer.MAX_VALUE;
    };
  }

  private static boolean isReady(Literal literal, List<? extends Term> bound) {
    List<Term> unknown = literal.terms().stream().filter(term -> !isKnown(term, bound)).toList();
    return switch (literal) {
      case Literal.Atom _ -> true;
      case Literal.Test _, Literal.Negation _ -> unknown.isEmpty();
      case Literal.Equality _ ->
          unknown.isEmpty() || (unknown.size() == 1 && unknown.getFirst() instanceof Term.Variable);
      case Literal.Range _, Literal.Aggregate _ ->
          literal.terms().stream().skip(1).noneMatch(unknown::contains);
    };
  }

  private static boolean isKnown(Term term, List<? extends Term> bound) {
    return bound.containsAll(term.variables());
  }

  private Explanation.Obstacle obstacle(Attempt attempt, Findings findings) {
    Prefix prefix =
        attempt.prefixes.stream()
            .filter(each -> !findings.all(each.furthest).isEmpty())
            .findFirst()
            .orElseThrow();
    if (attempt.rule.text().isEmpty()) {
      return ofGivenRows(prefix.next.isEmpty() ? notKept() : NOT_GIVEN);
    }
    Findings.Match match = findings.all(prefix.furthest).getFirst();
    String fails = findings.text(prefix.next, match);
    return new Explanation.Obstacle(
        Optional.of(attempt.rule.text()),
        prefix.holds.stream()
            .filter(Findings::isWorthShowing)
            .map(literal -> findings.text(List.of(literal), match))
            .toList(),
        prefix.next.isEmpty() ? Optional.empty() : Optional.of(fails),
        prefix.next.isEmpty() ? notKept() : reason(prefix.next, fails));
  }

  private static String reason(List<Literal> next, String text) {
    if (next.size() > 1) {
      return "no values satisfy " + text;
    }
    return switch (next.getFirst()) {
      case Literal.Atom _ -> "there is no " + text;
      case Literal.Negation _ -> "there is a row " + text.substring("!".length());
      case Literal.Aggregate _ -> "the aggregate has no result: " + text;
      case Literal.Range _ -> "the range has no such value: " + text;
      case Literal.Test _, Literal.Equality _ -> text + " is false";
    };
  }

  private String notKept() {
    return switch (relation.mark()) {
      case MIN, MAX -> "it gives this value, but the key has a better one";
      case COUNT -> "it gives values to count, but the key has another number of them";
      case NONE, UNION -> "it gives the row, but the row is beyond the limit";
    };
  }

  private static Explanation.Obstacle ofGivenRows(String reason) {
    return new Explanation.Obstacle(Optional.empty(), List.of(), Optional.empty(), reason);
  }
}
