package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bindings that satisfy a body, by backtracking.
 *
 * <p>A literal that fails is set aside as if it held, and so is any that needed its result. If the
 * binding then gets past everything else, the error counts. The order of the literals thus cannot
 * change what is derived or whether there is an error.
 */
final class BodySolver {
  private final Function<String, DerivedRows> relations;
  private final StepBudget budget;

  /** What binds each aggregate's witnesses. It needs the aggregate's result. */
  private final IdentityHashMap<Literal.Aggregate, List<Literal>> repeatedBodies =
      new IdentityHashMap<>();

  /** Solves the bodies of aggregates, and looks up negations. */
  private final BodySolver strict;

  BodySolver(Function<String, DerivedRows> relations, StepBudget budget) {
    this.relations = relations;
    this.budget = budget;
    strict = this;
  }

  /** One whose aggregates and negations read other rows than its atoms do. */
  BodySolver(Function<String, DerivedRows> relations, BodySolver strict) {
    this.relations = relations;
    this.strict = strict;
    budget = strict.budget;
  }

  /** Says whether no fault counted. A fault in {@code found} always counts. */
  boolean solve(List<Literal> body, Bindings given, Consumer<Bindings> found) {
    return search(toSolve(body), given, false, found);
  }

  private boolean search(
      List<Literal> open, Bindings bindings, boolean failed, Consumer<Bindings> found) {
    budget.spend(1);
    Optional<Literal> next =
        open.stream().max(Comparator.comparingLong(it -> urgency(it, bindings)));
    if (next.isEmpty() || urgency(next.get(), bindings) < 0) {
      if (!failed && next.isPresent()) {
        throw new IllegalArgumentException("nothing binds the variables of " + next.get());
      }
      return !failed && completes(() -> found.accept(bindings));
    }
    List<Literal> rest = new ArrayList<>(open);
    rest.remove(next.get());
    List<@Nullable Bindings> extended = new ArrayList<>();
    if (!completes(() -> extend(next.get(), bindings, extended::add))) {
      return search(rest, bindings, true, found);
    }
    if (next.get() instanceof Literal.Aggregate aggregate) {
      rest.addAll(toSolve(repeatedBodies.getOrDefault(aggregate, List.of())));
    }
    boolean sound = true;
    for (Bindings each : extended) {
      sound &= each == null || search(rest, each, failed, found);
    }
    return sound;
  }

  /** Negative if the literal cannot be evaluated yet. Otherwise it only affects speed. */
  private static long urgency(Literal literal, Bindings bindings) {
    return switch (literal) {
      case Literal.Atom atom -> atom.arguments().stream().filter(bindings::knows).count();
      case Literal.Equality(Term left, Term right) ->
          (bindings.knows(left) && (bindings.knows(right) || right instanceof Term.Variable))
                  || (bindings.knows(right) && left instanceof Term.Variable)
              ? 100
              : -1;
      case Literal.Test _, Literal.Negation _ -> bindings.knowsAll(literal.terms()) ? 100 : -1;
      case Literal.Aggregate aggregate
          when aggregate.guard().filter(bindings::isZero).isPresent() ->
          100;
      case Literal.Range _, Literal.Aggregate _ ->
          bindings.knowsAll(literal.terms().subList(1, literal.terms().size())) ? 50 : -1;
    };
  }

  /** Offers each way for the literal to hold, and perhaps nulls for ways in which it does not. */
  private void extend(Literal literal, Bindings bindings, Consumer<@Nullable Bindings> way) {
    switch (literal) {
      case Literal.Atom atom -> match(atom, bindings, way);
      case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) -> {
        boolean absent =
            strict
                .relations
                .apply(relation)
                .matching(columns, bindings.values(arguments))
                .isEmpty();
        way.accept(absent ? bindings : null);
      }
      case Literal.Equality(Term left, Term right) ->
          way.accept(
              bindings.knows(right)
                  ? bindings.unify(left, bindings.valueOf(right))
                  : bindings.unify(right, bindings.valueOf(left)));
      case Literal.Test(Term condition) ->
          way.accept(bindings.valueOf(condition).equals(Value.of(0)) ? null : bindings);
      case Literal.Range range ->
          Ranges.values(
                  bindings.valueOf(range.from()),
                  bindings.valueOf(range.to()),
                  range.step().map(bindings::valueOf),
                  budget)
              .forEach(value -> way.accept(bindings.unify(range.result(), value)));
      case Literal.Aggregate aggregate ->
          aggregate(aggregate, bindings)
              .ifPresent(value -> way.accept(bindings.unify(aggregate.result(), value)));
    }
  }

  private void match(Literal.Atom atom, Bindings bindings, Consumer<@Nullable Bindings> way) {
    List<Term> arguments = atom.arguments();
    List<Integer> known =
        IntStream.range(0, arguments.size())
            .filter(column -> bindings.knows(arguments.get(column)))
            .boxed()
            .toList();
    List<Value> key = bindings.values(known.stream().map(arguments::get).toList());
    for (List<Value> row : relations.apply(atom.relation()).matching(known, key)) {
      budget.spend(1);
      Bindings extended = bindings;
      for (int column = 0; column < row.size() && extended != null; column++) {
        extended = extended.unify(arguments.get(column), row.get(column));
      }
      way.accept(extended);
    }
  }

  private Optional<Value> aggregate(Literal.Aggregate aggregate, Bindings outer) {
    if (aggregate.guard().filter(outer::isZero).isPresent()) {
      Type type = aggregate.result().type();
      return Optional.of(
          type == Type.SYMBOL ? Value.of("") : Conversions.convert(Value.of(0), type));
    }
    Map<List<Value>, Value> assignments = new HashMap<>();
    Term value = aggregate.value().orElse(new Term.Constant(1, Type.NUMBER));
    if (!strict.solve(
        aggregate.body(),
        outer,
        found -> assignments.put(found.values(aggregate.locals()), found.valueOf(value)))) {
      throw new UndefinedValue();
    }
    return Aggregates.of(
        aggregate.function(),
        aggregate.fraction(),
        value.type(),
        List.copyOf(assignments.values()));
  }

  /** The body without the aggregates' repeated bodies, which are noted for later. */
  private List<Literal> toSolve(List<Literal> body) {
    List<Literal> first = new ArrayList<>();
    for (int index = 0; index < body.size(); index++) {
      first.add(body.get(index));
      if (body.get(index) instanceof Literal.Aggregate aggregate && aggregate.repeated() > 0) {
        repeatedBodies.put(aggregate, body.subList(index + 1, index + 1 + aggregate.repeated()));
        index += aggregate.repeated();
      }
    }
    return withPlainAtoms(first);
  }

  /** Turns {@code a(x + 1)} into {@code a(t), t = x + 1}. */
  private static List<Literal> withPlainAtoms(List<Literal> body) {
    List<Literal> plain = new ArrayList<>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom(String relation, List<Term> written)) {
        List<Term> arguments = new ArrayList<>(written);
        for (int column = 0; column < arguments.size(); column++) {
          if (written.get(column) instanceof Term.Apply computed) {
            arguments.set(
                column, new Term.Variable(plain.size() + " " + computed, computed.type()));
            plain.add(new Literal.Equality(arguments.get(column), computed));
          }
        }
        plain.add(new Literal.Atom(relation, arguments));
      } else {
        plain.add(literal);
      }
    }
    return plain;
  }

  private static boolean completes(Runnable computation) {
    try {
      computation.run();
      return true;
    } catch (UndefinedValue _) {
      return false;
    }
  }
}
