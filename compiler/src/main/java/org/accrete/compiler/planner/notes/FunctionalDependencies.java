package org.accrete.compiler.planner.notes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;

/** Finds the variables of a rule that can have only one value once some others are fixed. */
final class FunctionalDependencies {
  /** The leader waits for this analysis, so it gives up after looking at so many literals. */
  private static final int MOST_STEPS = 2_000;

  /** How many rules deep it follows a key. This also ends a recursion. */
  private static final int MOST_DEPTH = 6;

  private final Map<String, Relation> relations;
  private final Map<String, List<Rule>> rulesByHead;
  private final GivenRows given;
  private int steps;

  FunctionalDependencies(Program program, GivenRows given) {
    relations = program.relations().stream().collect(toMap(Relation::name, relation -> relation));
    rulesByHead = program.rules().stream().collect(groupingBy(rule -> rule.head().relation()));
    this.given = given;
  }

  /** Whether each row of the head comes from one match of the body. */
  boolean headDeterminesBody(Rule rule, GivenRows.Evidence evidence) {
    Set<Term.Variable> known = closure(rule, rule.head().arguments(), evidence, 0);
    return rule.body().stream().allMatch(literal -> known.containsAll(literal.variables()));
  }

  /** Whether the relation has exactly the rows that were stored, supplied or written as facts. */
  boolean isGivenSet(String relation) {
    return rulesOf(relation).isEmpty() && !relation(relation).mark().improves();
  }

  boolean isOnlyRule(Rule rule) {
    return rulesOf(rule.head().relation()).size() == 1 && given.count(rule.head().relation()) == 0;
  }

  private Set<Term.Variable> closure(
      Rule rule, List<Term> fixed, GivenRows.Evidence evidence, int depth) {
    Set<Term.Variable> known = new HashSet<>(Lists.ofKind(Term.Variable.class, fixed));
    List<Literal> open = new ArrayList<>(rule.body());
    for (boolean grew = true; grew; ) {
      grew = false;
      open.removeIf(literal -> known.containsAll(literal.variables()));
      for (Literal literal : open) {
        grew |= ++steps <= MOST_STEPS && known.addAll(determined(literal, known, evidence, depth));
      }
    }
    return known;
  }

  private List<Term.Variable> determined(
      Literal literal, Set<Term.Variable> known, GivenRows.Evidence evidence, int depth) {
    boolean isDetermined =
        switch (literal) {
          case Literal.Atom atom -> matchesOneRow(atom, known, evidence, depth);
          case Literal.Equality(Term left, Term right) ->
              known.containsAll(left.variables()) || known.containsAll(right.variables());
          case Literal.Aggregate aggregate -> known.containsAll(aggregate.outer());
          case Literal.Test _, Literal.Negation _, Literal.Range _ -> false;
        };
    return isDetermined ? Lists.ofKind(Term.Variable.class, literal.terms()) : List.of();
  }

  private boolean matchesOneRow(
      Literal.Atom atom, Set<Term.Variable> known, GivenRows.Evidence evidence, int depth) {
    Relation relation = relation(atom.relation());
    List<Integer> columns =
        IntStream.range(0, relation.arity())
            .filter(column -> known.containsAll(atom.arguments().get(column).variables()))
            .boxed()
            .toList();
    int keyColumns = relation.arity() - (relation.mark().improves() ? 1 : 0);
    if (columns.stream().filter(column -> column < keyColumns).count() == keyColumns) {
      return true;
    }
    if (isGivenSet(relation.name())) {
      return given.isKey(relation, atom, columns, evidence);
    }
    List<Rule> rules = rulesOf(relation.name());
    if (rules.isEmpty() || depth == MOST_DEPTH || !isOnlyRule(rules.getFirst())) {
      return false;
    }
    Literal.Atom head = rules.getFirst().head();
    List<Integer> keys = columns.stream().filter(column -> column < keyColumns).toList();
    return closure(rules.getFirst(), Lists.pick(head.arguments(), keys), evidence, depth + 1)
        .containsAll(Term.variablesOf(head.arguments().subList(0, keyColumns)));
  }

  private List<Rule> rulesOf(String relation) {
    return rulesByHead.getOrDefault(relation, List.of());
  }

  private Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }
}
