package org.accrete.language.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.language.program.Literal.Aggregate.Function;
import org.accrete.language.program.Operator;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Argument.Variable;
import org.accrete.language.syntax.Formula;
import org.accrete.language.syntax.Span;
import org.accrete.language.syntax.Token;

/**
 * Flattens one body, a rule's or an aggregate's, into goals, and settles what each name means.
 *
 * <p>A name inside an aggregate means the enclosing body's variable if that body uses it too, with
 * Soufflé's two exceptions. A variable of the aggregated value that the aggregate binds itself is
 * local. And a variable that only a {@code min} or {@code max} binds is a witness: it is local to
 * the aggregate, and the enclosing body binds it by repeating the aggregate's conditions.
 */
final class Scope {
  /**
   * A flattened body.
   *
   * @param results the head's arguments, or an aggregate's value
   * @param locals the variables that first appear in this body
   */
  record Flat(List<Goal> goals, List<Argument> results, List<Variable> locals) {}

  private record Deferred(Argument.Aggregate aggregate, Variable result) {}

  private final Map<String, String> meanings;
  private final Set<String> taken;
  private final Budget budget;
  private final List<Goal> goals = new ArrayList<>();
  private final List<Variable> locals = new ArrayList<>();
  private final List<Variable> wildcards = new ArrayList<>();
  private final List<Deferred> deferred = new ArrayList<>();

  private Scope(Map<String, String> inherited, Set<String> taken, Budget budget) {
    this.meanings = new HashMap<>(inherited);
    this.taken = taken;
    this.budget = budget;
  }

  static Flat flatten(List<Condition> conditions, List<Argument> head, Budget budget) {
    budget.startRule();
    return new Scope(Map.of(), new HashSet<>(), budget).flatten(conditions, head);
  }

  private Flat flatten(List<Condition> conditions, List<Argument> writtenResults) {
    Set<String> given = new HashSet<>(meanings.values());
    conditions.forEach(this::add);
    List<Argument> results = rewrite(writtenResults);
    // Aggregates come last, when all the names that this body uses are known.
    deferred.forEach(each -> given.add(each.result().name()));
    Set<String> bound = Grounding.bound(goals, given);
    deferred.forEach(each -> add(each.aggregate(), each.result(), bound));
    return new Flat(goals, results, locals);
  }

  private void add(Condition condition) {
    budget.spend(condition.span());
    switch (condition) {
      case Condition.Atom(Formula.Atom atom, boolean negated) -> {
        List<Argument> arguments =
            atom.arguments().stream().map(each -> column(each, negated)).toList();
        goals.add(
            new Condition.Atom(new Formula.Atom(atom.relation(), arguments, atom.span()), negated));
      }
      case Condition.Comparison(Operator operator, Variable left, Argument right, _, _)
          when operator == Operator.EQUAL && generates(right) ->
          generate(right, resolve(left));
      case Condition.Comparison(
              Operator operator,
              Argument left,
              Argument right,
              boolean negated,
              Span span) ->
          goals.add(
              new Condition.Comparison(operator, rewrite(left), rewrite(right), negated, span));
    }
  }

  private void add(Argument.Aggregate aggregate, Variable result, Set<String> bound) {
    List<Condition> conditions = conjunction(aggregate);
    List<Argument> value = aggregate.value().stream().toList();
    Set<String> bindable = bindable(conditions);
    Map<String, String> visible = new HashMap<>(meanings);
    for (Variable variable : aggregate.value().map(Argument::variables).orElse(List.of())) {
      if (bindable.contains(variable.name()) && bound.contains(meanings.get(variable.name()))) {
        visible.remove(variable.name());
      }
    }
    Map<String, String> grouping = new HashMap<>(visible);
    if (aggregate.function() == Function.MIN || aggregate.function() == Function.MAX) {
      grouping
          .keySet()
          .removeIf(name -> bindable.contains(name) && !bound.contains(meanings.get(name)));
    }

    Scope body = new Scope(grouping, taken, budget);
    Flat inside = body.flatten(conditions, value);
    List<Variable> outer = outer(inside);
    if (ignoresWildcards(aggregate.function(), conditions)) {
      body.locals.removeAll(body.wildcards);
    }
    goals.add(new Goal.Aggregate(aggregate.function(), result, inside, outer, aggregate.span()));
    if (grouping.size() < visible.size()) {
      Flat witnesses = new Scope(visible, taken, budget).flatten(conditions, value);
      goals.addAll(witnesses.goals());
      goals.add(
          new Condition.Comparison(
              Operator.EQUAL, witnesses.results().getFirst(), result, false, aggregate.span()));
      locals.addAll(witnesses.locals());
    }
  }

  /** Soufflé adds up a join over the distinct values of its named variables alone. */
  private static boolean ignoresWildcards(Function function, List<Condition> conditions) {
    long atoms =
        conditions.stream()
            .filter(each -> each instanceof Condition.Atom atom && !atom.negated())
            .count();
    return atoms > 1 && (function == Function.SUM || function == Function.MEAN);
  }

  private static List<Condition> conjunction(Argument.Aggregate aggregate) {
    List<List<Condition>> alternatives = Alternatives.of(aggregate.body());
    if (alternatives.size() > 1) {
      throw aggregate
          .span()
          .error(
              "disjunction inside an aggregate is not supported",
              "derive the alternatives into a relation of their own, and aggregate over that");
    }
    return alternatives.getFirst();
  }

  /** The names that stand alone in a positive atom or on one side of an equality. */
  private static Set<String> bindable(List<Condition> conditions) {
    Set<String> names = new HashSet<>();
    for (Condition condition : conditions) {
      names.addAll(
          switch (condition) {
            case Condition.Atom atom when !atom.negated() -> Grounding.lone(atom.arguments());
            case Condition.Comparison test when test.operator() == Operator.EQUAL ->
                Grounding.lone(test.arguments());
            default -> List.of();
          });
    }
    return names;
  }

  private static List<Variable> outer(Flat inside) {
    Set<String> seen = new HashSet<>();
    inside.locals().forEach(local -> seen.add(local.name()));
    return Grounding.uses(inside.goals(), inside.results()).stream()
        .filter(variable -> seen.add(variable.name()))
        .toList();
  }

  private Argument column(Argument argument, boolean negated) {
    if (argument instanceof Argument.Wildcard(Span span)) {
      budget.spend(span);
      if (negated) {
        return argument;
      }
      wildcards.add(invent(span));
      return wildcards.getLast();
    }
    return rewrite(argument);
  }

  private List<Argument> rewrite(List<Argument> arguments) {
    return arguments.stream().map(this::rewrite).toList();
  }

  private Argument rewrite(Argument argument) {
    budget.spend(argument.span());
    return switch (argument) {
      case Variable variable -> resolve(variable);
      case Argument.Constant constant -> constant;
      case Argument.Apply(Operator operator, String spelling, List<Argument> operands, Span span) ->
          new Argument.Apply(operator, spelling, rewrite(operands), span);
      case Argument.Cast(Argument operand, Token type, Span span) ->
          new Argument.Cast(rewrite(operand), type, span);
      case Argument.Range _, Argument.Aggregate _ -> generate(argument, invent(argument.span()));
      case Argument.Wildcard(Span span) ->
          throw span.error(
              "`_` has no value, so it can only be a whole argument of an atom in a body",
              "write a constant, or a variable that the body binds");
    };
  }

  private static boolean generates(Argument argument) {
    return argument instanceof Argument.Range || argument instanceof Argument.Aggregate;
  }

  private Variable generate(Argument generator, Variable result) {
    if (generator instanceof Argument.Aggregate aggregate) {
      deferred.add(new Deferred(aggregate, result));
    } else {
      goals.add(new Goal.Range(result, rewrite(generator.parts()), generator.span()));
    }
    return result;
  }

  private Variable resolve(Variable written) {
    String name =
        meanings.computeIfAbsent(written.name(), free -> declare(free, written.span()).name());
    return new Variable(name, written.span());
  }

  private Variable invent(Span span) {
    return declare("#" + taken.size(), span);
  }

  private Variable declare(String wanted, Span span) {
    Variable variable =
        new Variable(taken.contains(wanted) ? wanted + "#" + taken.size() : wanted, span);
    taken.add(variable.name());
    locals.add(variable);
    return variable;
  }
}
