package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Argument.Variable;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.plan.ScalarOperator;

/**
 * Flattens one body, a rule's or an aggregate's, into literals, and settles what each name means.
 *
 * <p>A name inside an aggregate means the enclosing body's variable if that body uses it too, with
 * Soufflé's two exceptions. A variable of the aggregated value that the aggregate binds itself is
 * local. And a variable that only a {@code min} or {@code max} binds is a witness: it is local to
 * the aggregate, and the enclosing body binds it by repeating the aggregate's conditions.
 */
final class BodyFlattener {
  /**
   * A flattened body.
   *
   * @param results the head's arguments, or an aggregate's value
   * @param locals the variables that first appear in this body
   */
  record FlatBody(List<UntypedLiteral> literals, List<Argument> results, List<Variable> locals) {}

  private record Deferred(Argument.Aggregate aggregate, Variable result) {}

  private final Map<String, String> uniqueNames;
  private final Set<String> taken;
  private final ExpansionBudget budget;
  private final List<UntypedLiteral> literals = new ArrayList<>();
  private final List<Variable> locals = new ArrayList<>();
  private final List<Variable> wildcards = new ArrayList<>();
  private final List<Deferred> deferred = new ArrayList<>();

  private BodyFlattener(Map<String, String> inherited, Set<String> taken, ExpansionBudget budget) {
    this.uniqueNames = new HashMap<>(inherited);
    this.taken = taken;
    this.budget = budget;
  }

  static FlatBody flatten(List<Conjunct> conjuncts, List<Argument> head, ExpansionBudget budget) {
    budget.startRule();
    return new BodyFlattener(Map.of(), new HashSet<>(), budget).flatten(conjuncts, head);
  }

  private FlatBody flatten(List<Conjunct> conjuncts, List<Argument> writtenResults) {
    Set<String> given = new HashSet<>(uniqueNames.values());
    conjuncts.forEach(this::add);
    List<Argument> results = rewrite(writtenResults);
    // Aggregates come last, when all the names that this body uses are known.
    deferred.forEach(each -> given.add(each.result().name()));
    Set<String> bound = Grounding.bound(literals, given);
    deferred.forEach(each -> add(each.aggregate(), each.result(), bound));
    return new FlatBody(literals, results, locals);
  }

  private void add(Conjunct conjunct) {
    budget.spend(conjunct.span());
    switch (conjunct) {
      case Conjunct.Atom(Formula.Atom atom, boolean negated) -> {
        List<Argument> arguments =
            atom.arguments().stream().map(each -> column(each, negated)).toList();
        literals.add(
            new Conjunct.Atom(new Formula.Atom(atom.relation(), arguments, atom.span()), negated));
      }
      case Conjunct.Comparison(ScalarOperator operator, Variable left, Argument right, _, _)
          when operator == ScalarOperator.EQUAL && generates(right) ->
          generate(right, resolve(left));
      case Conjunct.Comparison(
              ScalarOperator operator,
              Argument left,
              Argument right,
              boolean negated,
              SourceSpan span) ->
          literals.add(
              new Conjunct.Comparison(operator, rewrite(left), rewrite(right), negated, span));
    }
  }

  private void add(Argument.Aggregate aggregate, Variable result, Set<String> bound) {
    List<Conjunct> conjuncts = conjunction(aggregate);
    List<Argument> value = aggregate.value().stream().toList();
    Set<String> bindable = bindable(conjuncts);
    Map<String, String> visible = new HashMap<>(uniqueNames);
    for (Variable variable : aggregate.value().map(Argument::variables).orElse(List.of())) {
      if (bindable.contains(variable.name()) && bound.contains(uniqueNames.get(variable.name()))) {
        visible.remove(variable.name());
      }
    }
    Map<String, String> grouping = new HashMap<>(visible);
    if (aggregate.function() == Function.MIN || aggregate.function() == Function.MAX) {
      grouping
          .keySet()
          .removeIf(name -> bindable.contains(name) && !bound.contains(uniqueNames.get(name)));
    }

    BodyFlattener body = new BodyFlattener(grouping, taken, budget);
    FlatBody inside = body.flatten(conjuncts, value);
    List<Variable> outer = outer(inside);
    if (ignoresWildcards(aggregate.function(), conjuncts)) {
      body.locals.removeAll(body.wildcards);
    }
    literals.add(
        new UntypedLiteral.Aggregate(
            aggregate.function(), result, inside, outer, aggregate.span()));
    if (grouping.size() < visible.size()) {
      FlatBody witnesses = new BodyFlattener(visible, taken, budget).flatten(conjuncts, value);
      literals.addAll(witnesses.literals());
      literals.add(
          new Conjunct.Comparison(
              ScalarOperator.EQUAL,
              witnesses.results().getFirst(),
              result,
              false,
              aggregate.span()));
      locals.addAll(witnesses.locals());
    }
  }

  /** Soufflé adds up a join over the distinct values of its named variables alone. */
  static boolean ignoresWildcards(Function function, List<Conjunct> conjuncts) {
    long atoms =
        conjuncts.stream()
            .filter(each -> each instanceof Conjunct.Atom atom && !atom.negated())
            .count();
    return atoms > 1 && (function == Function.SUM || function == Function.MEAN);
  }

  private static List<Conjunct> conjunction(Argument.Aggregate aggregate) {
    List<List<Conjunct>> alternatives = DisjunctiveNormalForm.of(aggregate.body());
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
  private static Set<String> bindable(List<Conjunct> conjuncts) {
    Set<String> names = new HashSet<>();
    for (Conjunct conjunct : conjuncts) {
      names.addAll(
          switch (conjunct) {
            case Conjunct.Atom atom when !atom.negated() ->
                Grounding.bareVariables(atom.arguments());
            case Conjunct.Comparison test when test.operator() == ScalarOperator.EQUAL ->
                Grounding.bareVariables(test.arguments());
            default -> List.of();
          });
    }
    return names;
  }

  private static List<Variable> outer(FlatBody inside) {
    Set<String> seen = new HashSet<>();
    inside.locals().forEach(local -> seen.add(local.name()));
    return Grounding.uses(inside.literals(), inside.results()).stream()
        .filter(variable -> seen.add(variable.name()))
        .toList();
  }

  private Argument column(Argument argument, boolean negated) {
    if (argument instanceof Argument.Wildcard(SourceSpan span)) {
      budget.spend(span);
      if (negated) {
        return argument;
      }
      wildcards.add(freshVariable(span));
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
      case Variable variable -> {
        budget.spendText(variable.name(), variable.span());
        yield resolve(variable);
      }
      case Argument.Constant constant -> {
        budget.spendText(constant.text(), constant.span());
        yield constant;
      }
      case Argument.Apply(
              ScalarOperator operator,
              String spelling,
              List<Argument> operands,
              SourceSpan span) ->
          new Argument.Apply(operator, spelling, rewrite(operands), span);
      case Argument.Cast(Argument operand, Token type, SourceSpan span) ->
          new Argument.Cast(rewrite(operand), type, span);
      case Argument.Range _, Argument.Aggregate _ ->
          generate(argument, freshVariable(argument.span()));
      case Argument.Wildcard(SourceSpan span) ->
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
      literals.add(new UntypedLiteral.Range(result, rewrite(generator.parts()), generator.span()));
    }
    return result;
  }

  private Variable resolve(Variable written) {
    String name =
        uniqueNames.computeIfAbsent(written.name(), free -> declare(free, written.span()).name());
    return new Variable(name, written.span());
  }

  private Variable freshVariable(SourceSpan span) {
    return declare("#" + taken.size(), span);
  }

  private Variable declare(String wanted, SourceSpan span) {
    Variable variable =
        new Variable(taken.contains(wanted) ? wanted + "#" + taken.size() : wanted, span);
    taken.add(variable.name());
    locals.add(variable);
    return variable;
  }
}
