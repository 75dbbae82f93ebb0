package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Builds and reshapes the literals of rewritten rules. */
final class Literals {
  private Literals() {}

  static Term.Constant number(long value) {
    return new Term.Constant(value, Type.NUMBER);
  }

  /** A variable that no program has. */
  static Term.Variable fresh(String name, Type type) {
    return new Term.Variable("#" + name, type);
  }

  static Term.Variable counter(String name) {
    return fresh(name, Type.NUMBER);
  }

  /** A variable for each column. */
  static List<Term> row(List<Type> types) {
    return row("c", types);
  }

  static List<Term> row(String name, List<Type> types) {
    return IntStream.range(0, types.size())
        .<Term>mapToObj(column -> fresh(name + column, types.get(column)))
        .toList();
  }

  /** All but the last. */
  static List<Term> key(List<Term> row) {
    return row.subList(0, row.size() - 1);
  }

  static Term apply(ScalarOperator operator, Term left, Term right) {
    return new Term.Apply(operator, List.of(left, right), Type.NUMBER);
  }

  static Literal test(Term left, ScalarOperator comparison, Term right) {
    return new Literal.Test(apply(comparison, left, right));
  }

  /** Equates each of {@code left} with the term at its place in {@code right}. */
  static List<Literal> equalities(List<Term> left, List<Term> right) {
    return IntStream.range(0, left.size())
        .<Literal>mapToObj(at -> new Literal.Equality(left.get(at), right.get(at)))
        .toList();
  }

  /** The same function, over the same variables. */
  static Literal.Aggregate reshaped(
      Literal.Aggregate aggregate, Term.Variable result, Optional<Term> value, List<Literal> body) {
    return new Literal.Aggregate(
        aggregate.function(),
        result,
        value,
        body,
        aggregate.outer(),
        aggregate.locals(),
        aggregate.repeated(),
        aggregate.fraction(),
        aggregate.guard());
  }

  static boolean computes(Literal literal) {
    return literal.terms().stream().anyMatch(Term.Apply.class::isInstance);
  }

  static boolean isExtreme(Literal.Aggregate aggregate) {
    return aggregate.function() == Literal.Aggregate.Function.MIN
        || aggregate.function() == Literal.Aggregate.Function.MAX;
  }

  static List<Literal.Atom> atoms(List<Literal> body) {
    return Lists.ofKind(Literal.Atom.class, body);
  }

  static List<Literal.Atom> atomsOf(List<String> relations, List<Literal> body) {
    return atoms(body).stream().filter(atom -> relations.contains(atom.relation())).toList();
  }

  /** Those of {@code first}, and then the body's others. */
  static List<Term> variables(List<? extends Term> first, List<Literal> body) {
    return Stream.<Term>concat(
            first.stream(), body.stream().flatMap(literal -> literal.variables().stream()))
        .distinct()
        .toList();
  }

  /** The variables that atoms and ranges bind, the user's own first. They settle the others. */
  static List<Term> choices(List<Literal> body) {
    return body.stream()
        .flatMap(literal ->
            switch (literal) {
              case Literal.Atom atom -> atom.arguments().stream();
              case Literal.Range range -> Stream.<Term>of(range.result());
              default -> Stream.<Term>empty();
            })
        .filter(Term.Variable.class::isInstance)
        .distinct()
        .sorted(Comparator.comparing(term -> ((Term.Variable) term).name().startsWith("#")))
        .toList();
  }

  /**
   * The body with a variable for each calculated argument of an atom or a negation, so that a match
   * holds the values of every row that it reads.
   *
   * @param scope tells the new variables from those of an enclosing body
   */
  static List<Literal> withNamedArguments(List<Literal> body, String scope) {
    List<Literal> named = new ArrayList<>();
    UnaryOperator<Term> name =
        argument -> {
          if (!(argument instanceof Term.Apply)) {
            return argument;
          }
          Term variable = fresh(scope + "a" + named.size(), argument.type());
          named.add(new Literal.Equality(variable, argument));
          return variable;
        };
    for (Literal literal : body) {
      named.add(
          switch (literal) {
            case Literal.Atom(String relation, List<Term> arguments) ->
                new Literal.Atom(relation, arguments.stream().map(name).toList());
            case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) ->
                new Literal.Negation(relation, columns, arguments.stream().map(name).toList());
            default -> literal;
          });
    }
    return named;
  }
}
