package org.accrete.benchmarks.optimiser;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;

/**
 * Turns a recursion round. One that walks from some seeds, as {@code r(g, y) :- r(g, x), step(x,
 * y)} does, becomes the closure of all steps, of which only the seeds' part is read.
 */
final class Closures {
  enum Shape {
    LEFT_LINEAR,
    RIGHT_LINEAR,
    NON_LINEAR
  }

  private Closures() {}

  static Spelling introduce(Spelling program, Shape shape) {
    Spelling changed = program;
    for (Relation relation : program.relations()) {
      List<Rule> recursive =
          program.rulesOf(relation.name()).stream()
              .filter(rule -> !atomsOf(rule, relation).isEmpty())
              .toList();
      if (relation.mark() == Relation.Mark.NONE
          && recursive.size() == 1
          && atomsOf(recursive.getFirst(), relation).size() == 1) {
        changed = introduce(changed, relation, recursive.getFirst(), shape).orElse(changed);
      }
    }
    return changed;
  }

  private static List<Literal.Atom> atomsOf(Rule rule, Relation relation) {
    return Lists.ofKind(Literal.Atom.class, rule.body()).stream()
        .filter(atom -> atom.relation().equals(relation.name()))
        .toList();
  }

  private static Optional<Spelling> introduce(
      Spelling program, Relation relation, Rule rule, Shape shape) {
    Literal.Atom from = atomsOf(rule, relation).getFirst();
    List<Term> head = rule.head().arguments();
    List<Integer> moving =
        Lists.upTo(head.size()).stream()
            .filter(at -> !head.get(at).equals(from.arguments().get(at)))
            .toList();
    List<Literal> step = Lists.minus(rule.body(), from);
    List<Term> kept = Lists.without(head, Lists.pick(head, moving));
    if (moving.size() != 1
        || step.stream().anyMatch(literal -> !Collections.disjoint(literal.variables(), kept))) {
      return Optional.empty();
    }
    Term x = from.arguments().get(moving.getFirst());
    Term y = head.get(moving.getFirst());
    Term far = new Term.Variable("far_end", x.type());
    String closure = "closure_for_" + relation.name();
    String seeds = "seeds_of_" + relation.name();
    BiFunction<Term, Term, Literal.Atom> pair =
        (start, end) -> new Literal.Atom(closure, List.of(start, end));
    List<Rule> rules = new ArrayList<>();
    Lists.minus(program.rulesOf(relation.name()), rule)
        .forEach(exit ->
            rules.add(
                Spelling.rule(new Literal.Atom(seeds, exit.head().arguments()), exit.body())));
    rules.add(Spelling.rule(pair.apply(x, y), step));
    rules.add(
        switch (shape) {
          case LEFT_LINEAR ->
              Spelling.rule(pair.apply(far, y), Lists.plus(step, pair.apply(far, x)));
          case RIGHT_LINEAR ->
              Spelling.rule(pair.apply(x, far), Lists.plus(step, pair.apply(y, far)));
          case NON_LINEAR ->
              Spelling.rule(pair.apply(x, far), List.of(pair.apply(x, y), pair.apply(y, far)));
        });
    Literal.Atom seed = new Literal.Atom(seeds, from.arguments());
    rules.add(Spelling.rule(from, List.of(seed)));
    rules.add(Spelling.rule(rule.head(), List.of(seed, pair.apply(x, y))));
    return program.replacing(
        program.rulesOf(relation.name()),
        rules,
        List.of(
            Spelling.relation(closure, List.of(x.type(), y.type()), Relation.Mark.NONE),
            Spelling.relation(seeds, relation.types(), Relation.Mark.NONE)));
  }
}
