package org.accrete.benchmarks.optimiser;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;

/**
 * Derives each relation under another name, with its key columns reversed or a constant one added
 * in front. An answer is then copied out of that, which is work that the original does not have.
 */
final class ColumnChanges {
  private static final Term CONSTANT = new Term.Constant(7, Type.NUMBER);

  private ColumnChanges() {}

  static Spelling apply(Spelling program, boolean addsColumn) {
    Spelling changed = program;
    for (Relation relation : program.relations()) {
      boolean hasFacts =
          program.facts().stream().anyMatch(fact -> fact.relation().equals(relation.name()));
      if (!relation.isInput()
          && !hasFacts
          && relation.assertion().isEmpty()
          && relation.arity() > 0) {
        changed = apply(changed, relation, addsColumn).orElse(changed);
      }
    }
    return changed;
  }

  private static Optional<Spelling> apply(Spelling program, Relation relation, boolean addsColumn) {
    int keys = relation.arity() - (relation.mark() == Relation.Mark.NONE ? 0 : 1);
    UnaryOperator<List<Term>> change =
        row ->
            addsColumn
                ? Lists.concat(List.of(CONSTANT), row)
                : Lists.concat(row.subList(0, keys).reversed(), row.subList(keys, row.size()));
    String name = "changed_" + relation.name();
    List<Rule> rules = new ArrayList<>();
    for (Rule rule : program.rules()) {
      Literal head = mapAtoms(List.of(rule.head()), relation, name, change).getFirst();
      rules.add(Spelling.rule((Literal.Atom) head, mapAtoms(rule.body(), relation, name, change)));
    }
    List<Term> row = row(relation.readTypes());
    if (relation.isRequired() && relation.mark() == Relation.Mark.COUNT) {
      return Optional.empty();
    } else if (relation.isRequired()) {
      rules.add(
          Spelling.rule(
              new Literal.Atom(relation.name(), row),
              List.of(new Literal.Atom(name, change.apply(row)))));
    }
    List<Type> types = change.apply(row(relation.types())).stream().map(Term::type).toList();
    return program.replacing(
        program.rules(), rules, List.of(Spelling.relation(name, types, relation.mark())));
  }

  /** Variables that no rule has, and that are written as wildcards if they occur once. */
  static List<Term> row(List<Type> types) {
    return Lists.upTo(types.size()).stream()
        .<Term>map(at -> new Term.Variable("#column" + at, types.get(at)))
        .toList();
  }

  /** The literals, reading another relation with changed arguments wherever they read this one. */
  static List<Literal> mapAtoms(
      List<Literal> body, Relation relation, String other, UnaryOperator<List<Term>> change) {
    return body.stream()
        .map(literal ->
            switch (literal) {
              case Literal.Atom(String name, var arguments) when name.equals(relation.name()) ->
                  new Literal.Atom(other, change.apply(arguments));
              case Literal.Negation(String name, var columns, var arguments)
                  when name.equals(relation.name()) -> {
                List<Term> blanks = row(relation.types());
                List<Term> full = new ArrayList<>(blanks);
                columns.forEach(column -> full.set(column, arguments.get(columns.indexOf(column))));
                List<Term> changed = change.apply(full);
                List<Integer> given =
                    Lists.upTo(changed.size()).stream()
                        .filter(at -> !blanks.contains(changed.get(at)))
                        .toList();
                yield new Literal.Negation(other, given, Lists.pick(changed, given));
              }
              case Literal.Aggregate(
                      var function,
                      var result,
                      var value,
                      var inner,
                      var outer,
                      var locals,
                      var repeated,
                      var fraction,
                      var guard) ->
                  new Literal.Aggregate(
                      function,
                      result,
                      value,
                      mapAtoms(inner, relation, other, change),
                      outer,
                      locals,
                      repeated,
                      fraction,
                      guard);
              default -> literal;
            })
        .toList();
  }
}
