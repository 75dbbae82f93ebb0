package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
 *
 * <p>An aggregate or a range within a value of an {@code if} becomes a literal like any other. It
 * has a <em>guard</em>, a variable that is 0 where that value is not chosen. There it gives one
 * result, which nothing reads, and cannot fail.
 */
final class BodyFlattener {
  /**
   * A flattened body.
   *
   * @param results the head's arguments, or an aggregate's value
   * @param locals the variables that first appear in this body
   */
  record FlatBody(List<UntypedLiteral> literals, List<Argument> results, List<Variable> locals) {}

  private record Deferred(
      Argument.Aggregate aggregate, Variable result, Optional<Variable> guard) {}

  private final Map<String, String> uniqueNames;
  private final Set<String> taken;
  private final ExpansionBudget budget;
  private final List<UntypedLiteral> literals = new ArrayList<>();
  private final List<Variable> locals = new ArrayList<>();

  /**
   * The variables of bodies that are repeated for their witnesses. They tell no solutions apart.
   */
  private final List<Variable> repeatedLocals = new ArrayList<>();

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
    List<Argument> results = rewrite(writtenResults, Optional.empty());
    // Aggregates come last, when all the names that this body uses are known.
    deferred.forEach(each -> given.add(each.result().name()));
    addAggregates(given);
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
          generate(right, resolve(left), Optional.empty());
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

  /** The names, as written, that an aggregate does not take from this body. */
  private record Own(Set<String> values, Set<String> witnesses) {}

  /** {@code given} has the names that are bound without this body's literals. */
  private void addAggregates(Set<String> given) {
    Set<String> bound = Grounding.bound(literals, given);
    List<Set<String>> candidates =
        deferred.stream().map(each -> witnessCandidates(each.aggregate(), bound)).toList();
    leaveOutShadowedValues(candidates);
    List<Own> own = new ArrayList<>();
    for (int index = 0; index < deferred.size(); index++) {
      Argument.Aggregate aggregate = deferred.get(index).aggregate();
      Set<String> others = new HashSet<>();
      for (int other = 0; other < deferred.size(); other++) {
        if (other != index) {
          others.addAll(candidates.get(other));
        }
      }
      own.add(ownNames(aggregate, candidates.get(index), others, bound));
    }
    for (int index = 0; index < deferred.size(); index++) {
      add(deferred.get(index), own.get(index));
    }
  }

  /** An aggregated variable is no witness if another aggregate binds the name as one. */
  private void leaveOutShadowedValues(List<Set<String>> candidates) {
    Set<String> witnesses = new HashSet<>();
    for (int index = 0; index < deferred.size(); index++) {
      List<String> values = valueNames(deferred.get(index).aggregate());
      candidates.get(index).stream().filter(name -> !values.contains(name)).forEach(witnesses::add);
    }
    for (int index = 0; index < deferred.size(); index++) {
      valueNames(deferred.get(index).aggregate()).stream()
          .filter(witnesses::contains)
          .forEach(candidates.get(index)::remove);
    }
  }

  private static List<String> valueNames(Argument.Aggregate aggregate) {
    return aggregate.value().map(Argument::variables).orElse(List.of()).stream()
        .map(Variable::name)
        .toList();
  }

  /** The names of this body that a {@code min} or {@code max} could bind, and that need it. */
  private Set<String> witnessCandidates(Argument.Aggregate aggregate, Set<String> bound) {
    Set<String> names = new HashSet<>();
    if (aggregate.function() == Function.MIN || aggregate.function() == Function.MAX) {
      names.addAll(BindableNames.in(conjunction(aggregate)));
      names.removeIf(
          name -> !uniqueNames.containsKey(name) || bound.contains(uniqueNames.get(name)));
    }
    return names;
  }

  /**
   * A name that {@code =} computes from another aggregate's witness is bound, and picks a group.
   */
  private Own ownNames(
      Argument.Aggregate aggregate,
      Set<String> candidates,
      Set<String> ofOthers,
      Set<String> boundFirst) {
    Set<String> given = new HashSet<>(boundFirst);
    ofOthers.stream()
        .filter(name -> !candidates.contains(name))
        .forEach(name -> given.add(uniqueNames.get(name)));
    Set<String> bound =
        given.size() == boundFirst.size() ? given : Grounding.bound(literals, given);
    Set<String> witnesses = new HashSet<>(candidates);
    witnesses.removeIf(name -> bound.contains(uniqueNames.get(name)));
    Set<String> values = new HashSet<>(valueNames(aggregate));
    values.removeIf(name ->
        !bound.contains(uniqueNames.get(name))
            || !BindableNames.binds(conjunction(aggregate), name, uniqueNames.keySet()));
    return new Own(values, witnesses);
  }

  private void add(Deferred use, Own own) {
    Argument.Aggregate aggregate = use.aggregate();
    Variable result = use.result();
    if (use.guard().isPresent() && !own.witnesses().isEmpty()) {
      throw aggregate
          .span()
          .error(
              "the witness `%s` is unbound where `if` does not choose this aggregate"
                  .formatted(Collections.min(own.witnesses())),
              "write a rule for each case, or name the aggregate's result with `=` outside the"
                  + " `if`");
    }
    List<Conjunct> conjuncts = conjunction(aggregate);
    List<Argument> value = aggregate.value().stream().toList();
    Map<String, String> visible = new HashMap<>(uniqueNames);
    visible.keySet().removeAll(own.values());
    Map<String, String> grouping = new HashMap<>(visible);
    grouping.keySet().removeAll(own.witnesses());

    BodyFlattener body = new BodyFlattener(grouping, taken, budget);
    FlatBody inside = body.flatten(conjuncts, value);
    List<Variable> outer = Stream.concat(outer(inside).stream(), use.guard().stream()).toList();
    body.locals.removeAll(body.repeatedLocals);

    List<UntypedLiteral> repeated = new ArrayList<>();
    if (!own.witnesses().isEmpty()) {
      FlatBody copy = new BodyFlattener(visible, taken, budget).flatten(conjuncts, value);
      repeated.addAll(copy.literals());
      repeated.add(
          new Conjunct.Comparison(
              ScalarOperator.EQUAL, copy.results().getFirst(), result, false, aggregate.span()));
      locals.addAll(copy.locals());
      repeatedLocals.addAll(copy.locals());
    }
    literals.add(
        new UntypedLiteral.Aggregate(
            aggregate.function(),
            result,
            inside,
            outer,
            repeated.size(),
            aggregate.fraction().map(ConstantTyping::fraction).orElse(0.5),
            use.guard(),
            aggregate.span()));
    literals.addAll(repeated);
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
      return negated ? argument : freshVariable(span);
    }
    return rewrite(argument);
  }

  private List<Argument> rewrite(List<Argument> arguments, Optional<Variable> guard) {
    return arguments.stream().map(each -> rewrite(each, guard)).toList();
  }

  private Argument rewrite(Argument argument) {
    return rewrite(argument, Optional.empty());
  }

  private Argument rewrite(Argument argument, Optional<Variable> guard) {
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
      case Argument.Apply apply
          when apply.operator() == ScalarOperator.IF
              && apply.operands().stream().skip(1).anyMatch(BodyFlattener::hasGenerator) ->
          conditional(apply, guard);
      case Argument.Apply(
              ScalarOperator operator,
              String spelling,
              List<Argument> operands,
              SourceSpan span) ->
          new Argument.Apply(operator, spelling, rewrite(operands, guard), span);
      case Argument.Cast(Argument operand, Token type, SourceSpan span) ->
          new Argument.Cast(rewrite(operand, guard), type, span);
      case Argument.Range _, Argument.Aggregate _ ->
          generate(argument, freshVariable(argument.span()), guard);
      case Argument.Wildcard(SourceSpan span) ->
          throw span.error(
              "`_` has no value, so it can only be a whole argument of an atom in a body",
              "write a constant, or a variable that the body binds");
    };
  }

  private static boolean generates(Argument argument) {
    return argument instanceof Argument.Range || argument instanceof Argument.Aggregate;
  }

  private static boolean hasGenerator(Argument argument) {
    return generates(argument) || argument.parts().stream().anyMatch(BodyFlattener::hasGenerator);
  }

  private Argument conditional(Argument.Apply written, Optional<Variable> guard) {
    SourceSpan span = written.span();
    List<Argument> operands = written.operands();
    Variable holds = named(whereChosen(guard, rewrite(operands.get(0), guard), 0));
    Argument then = rewrite(operands.get(1), Optional.of(holds));
    Optional<Variable> fails =
        Optional.of(operands.get(2))
            .filter(BodyFlattener::hasGenerator)
            .map(_ ->
                named(
                    whereChosen(
                        guard, choice(holds, numeral(0, span), numeral(1, span), span), 0)));
    return choice(holds, then, rewrite(operands.get(2), fails), span);
  }

  private Variable named(Argument value) {
    Variable name = freshVariable(value.span());
    literals.add(new Conjunct.Comparison(ScalarOperator.EQUAL, name, value, false, value.span()));
    return name;
  }

  private static Argument whereChosen(Optional<Variable> guard, Argument value, int otherwise) {
    SourceSpan span = value.span();
    return guard.map(chosen -> choice(chosen, value, numeral(otherwise, span), span)).orElse(value);
  }

  private static Argument choice(
      Argument test, Argument then, Argument otherwise, SourceSpan span) {
    return new Argument.Apply(ScalarOperator.IF, "if", List.of(test, then, otherwise), span);
  }

  private static Argument numeral(int value, SourceSpan span) {
    return new Argument.Constant(Token.Kind.INTEGER, Integer.toString(value), span);
  }

  private Variable generate(Argument generator, Variable result, Optional<Variable> guard) {
    if (generator instanceof Argument.Aggregate aggregate) {
      deferred.add(new Deferred(aggregate, result, guard));
      return result;
    }
    // A range that is not chosen goes from 0 to 1.
    List<Argument> bounds = new ArrayList<>();
    for (Argument bound : rewrite(generator.parts(), guard)) {
      bounds.add(whereChosen(guard, bound, bounds.isEmpty() ? 0 : 1));
    }
    literals.add(new UntypedLiteral.Range(result, bounds, generator.span()));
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
