package org.accrete.compiler.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.program.Term.Variable;

/**
 * One condition of a rule's body. A literal that can bind a variable tests it instead if another
 * has bound it first.
 */
public sealed interface Literal {
  /**
   * Binds each argument that is a lone variable. An expression argument binds nothing, and may use
   * variables that are bound only once the atom has been read, as in {@code a(x, y + 1), a(y, x +
   * 1)}.
   */
  record Atom(String relation, List<Term> arguments) implements Literal {}

  /**
   * No row has these arguments in these columns.
   *
   * @param columns ascending; those written {@code _} are left out
   */
  record Negation(String relation, List<Integer> columns, List<Term> arguments)
      implements Literal {}

  /** Both sides have the same bits. Binds a side that is a lone variable, from the other. */
  record Equality(Term left, Term right) implements Literal {}

  /** The condition, a number, is not 0. */
  record Test(Term condition) implements Literal {}

  /** Binds the result to each value from {@code from} up or down to, but short of, {@code to}. */
  record Range(Variable result, Term from, Term to, Optional<Term> step) implements Literal {}

  /**
   * Binds the result to a function of the distinct assignments to {@code locals} that satisfy the
   * body. Over no assignments, {@code COUNT} and {@code SUM} are 0, and the others do not hold.
   *
   * @param value absent for {@code COUNT}; may use outer variables too
   * @param body may hold further aggregates
   * @param outer bound outside first; the body need not bind them, and may only test them
   * @param locals bound by the body and unknown outside; not those of a nested aggregate, nor those
   *     of a nested aggregate's repeated body
   * @param repeated so many of the literals that follow it repeat its body, to bind its witnesses.
   *     They hold or fail only once it has a result
   * @param fraction from 0 to 1, for a {@code QUANTILE}
   * @param guard of an aggregate within a value of an {@code if}: one of {@code outer}, which is 0
   *     where that value is not chosen. The body is not evaluated there, and the result is 0 or the
   *     empty symbol
   */
  record Aggregate(
      Function function,
      Variable result,
      Optional<Term> value,
      List<Literal> body,
      List<Variable> outer,
      List<Variable> locals,
      int repeated,
      double fraction,
      Optional<Variable> guard)
      implements Literal {

    /** {@code COUNT} is a number, the next three have the value's type, and the rest are floats. */
    public enum Function {
      COUNT,
      SUM,
      MIN,
      MAX,
      MEAN,
      STDDEV,
      QUANTILE
    }

    /** Over the rows of one atom, grouped by its variables other than the locals. */
    public static Aggregate of(
        Function function,
        Variable result,
        Optional<Term> value,
        Atom rows,
        List<Variable> locals) {
      List<Variable> outer =
          rows.variables().stream().filter(each -> !locals.contains(each)).toList();
      return new Aggregate(
          function, result, value, List.of(rows), outer, locals, 0, 0, Optional.empty());
    }

    public Aggregate with(List<Literal> newBody, int newRepeated) {
      return new Aggregate(
          function, result, value, newBody, outer, locals, newRepeated, fraction, guard);
    }

    /**
     * The body, in which each nested aggregate binds its witnesses itself. As text, the other
     * variables of a repeated body would multiply the matches.
     */
    public List<Literal> bodyAsWritten() {
      List<Literal> written = new ArrayList<>();
      for (int next = 0; next < body.size(); ) {
        Literal literal = body.get(next++);
        if (literal instanceof Aggregate nested && nested.repeated > 0) {
          literal = nested.over(body.subList(next, next + nested.repeated));
          next += nested.repeated;
        }
        written.add(literal);
      }
      return written;
    }

    /** A repeated body ends by equating its value with the result. */
    private Aggregate over(List<Literal> copy) {
      Optional<Term> copiedValue = Optional.of(((Equality) copy.getLast()).left());
      return new Aggregate(
          function,
          result,
          copiedValue,
          copy.subList(0, copy.size() - 1),
          outer,
          locals,
          0,
          fraction,
          guard);
    }
  }

  /** The terms that the literal shares with the rest of its body. */
  default List<Term> terms() {
    return switch (this) {
      case Atom atom -> atom.arguments();
      case Negation negation -> negation.arguments();
      case Equality equality -> List.of(equality.left(), equality.right());
      case Test test -> List.of(test.condition());
      case Range range ->
          Stream.concat(Stream.of(range.result(), range.from(), range.to()), range.step().stream())
              .toList();
      case Aggregate aggregate ->
          Stream.<Term>concat(Stream.of(aggregate.result()), aggregate.outer().stream()).toList();
    };
  }

  /** The variables of {@link #terms}, once each. */
  default List<Variable> variables() {
    return Term.variablesOf(terms());
  }

  /** Whether it can be evaluated once these are bound. An atom's arguments must compute nothing. */
  default boolean isReady(Set<Variable> bound) {
    return switch (this) {
      case Atom _ -> true;
      case Equality(Term left, Term right) ->
          (bound.containsAll(right.variables())
                  && (left instanceof Variable || bound.containsAll(left.variables())))
              || (bound.containsAll(left.variables()) && right instanceof Variable);
      case Range _, Aggregate _ ->
          bound.containsAll(Term.variablesOf(terms().subList(1, terms().size())));
      case Negation _, Test _ -> bound.containsAll(variables());
    };
  }

  /** The same literal over other relations. */
  default Literal onRelations(UnaryOperator<String> renaming) {
    return switch (this) {
      case Atom(String relation, List<Term> arguments) ->
          new Atom(renaming.apply(relation), arguments);
      case Negation(String relation, List<Integer> columns, List<Term> arguments) ->
          new Negation(renaming.apply(relation), columns, arguments);
      case Aggregate aggregate ->
          aggregate.with(
              aggregate.body().stream().map(each -> each.onRelations(renaming)).toList(),
              aggregate.repeated());
      case Equality _, Test _, Range _ -> this;
    };
  }

  /** The relations that the literal reads, even by negating or aggregating over them. */
  default Stream<String> relations() {
    return switch (this) {
      case Atom atom -> Stream.of(atom.relation());
      case Negation negation -> Stream.of(negation.relation());
      case Aggregate aggregate -> aggregate.body().stream().flatMap(Literal::relations);
      case Equality _, Test _, Range _ -> Stream.empty();
    };
  }
}
