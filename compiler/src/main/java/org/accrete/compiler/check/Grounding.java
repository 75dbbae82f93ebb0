package org.accrete.compiler.check;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Argument.Variable;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/** Checks that every variable gets its values from somewhere, whatever the order of the body. */
final class Grounding {
  private Grounding() {}

  static void check(List<UntypedLiteral> literals, List<Argument> results, Set<String> given) {
    Set<String> bound = bound(literals, given);
    List<Variable> unbound =
        uses(literals, results).stream().filter(each -> !bound.contains(each.name())).toList();
    if (!unbound.isEmpty()) {
      throw error(unbound, literals);
    }
    for (UntypedLiteral literal : literals) {
      if (literal instanceof UntypedLiteral.Aggregate aggregate) {
        check(aggregate.inside().literals(), aggregate.inside().results(), bound);
      }
    }
  }

  /** The given variables, and all that the literals can bind from them. */
  static Set<String> bound(List<UntypedLiteral> literals, Set<String> given) {
    Set<String> bound = new HashSet<>(given);
    boolean grew = true;
    while (grew) {
      grew = false;
      Cancellation.check();
      for (int index = 0; index < literals.size(); index++) {
        UntypedLiteral literal = literals.get(index);
        List<String> names = binds(literal, variable -> bound.contains(variable.name()));
        grew |= bound.addAll(names);
        if (literal instanceof UntypedLiteral.Aggregate aggregate && names.isEmpty()) {
          // Its repeated body must not bind its own group.
          index += aggregate.repeated();
        }
      }
    }
    return bound;
  }

  static List<Variable> uses(List<UntypedLiteral> literals, List<Argument> results) {
    return Stream.concat(
            literals.stream().flatMap(literal -> literal.arguments().stream()), results.stream())
        .flatMap(argument -> argument.variables().stream())
        .toList();
  }

  /** The names of those arguments that are just a variable. */
  static List<String> bareVariables(List<Argument> arguments) {
    return arguments.stream()
        .flatMap(
            each -> each instanceof Variable variable ? Stream.of(variable.name()) : Stream.empty())
        .toList();
  }

  private static List<String> binds(UntypedLiteral literal, Predicate<Variable> isBound) {
    Predicate<Argument> known = argument -> argument.variables().stream().allMatch(isBound);
    return switch (literal) {
      case Conjunct.Atom atom when !atom.negated() -> bareVariables(atom.arguments());
      case Conjunct.Comparison test
          when test.operator() == ScalarOperator.EQUAL
              && test.arguments().stream().anyMatch(known) ->
          bareVariables(test.arguments());
      case UntypedLiteral.Range range when range.bounds().stream().allMatch(known) ->
          List.of(range.result().name());
      case UntypedLiteral.Aggregate aggregate when aggregate.outer().stream().allMatch(known) ->
          List.of(aggregate.result().name());
      default -> List.of();
    };
  }

  /** Blames a variable that nothing could bind, before those that only wait for it. */
  private static ProgramError error(List<Variable> unbound, List<UntypedLiteral> literals) {
    Set<String> waiting = new HashSet<>();
    literals.forEach(literal -> waiting.addAll(binds(literal, _ -> true)));
    Optional<Variable> orphan =
        unbound.stream().filter(each -> !waiting.contains(each.name())).findFirst();
    Variable culprit = orphan.orElse(unbound.getFirst());
    String name = culprit.span().quoted();
    Optional<UntypedLiteral> place =
        literals.stream()
            .filter(literal -> uses(List.of(literal), List.of()).contains(culprit))
            .findFirst();
    String remedy =
        switch (place.orElse(null)) {
          case Conjunct.Atom atom when atom.negated() ->
              "a negation binds nothing: use " + name + " in a positive atom too, or write `_`";
          case UntypedLiteral.Aggregate _ ->
              "it is also used outside the aggregate, so it names a group: bind it there with an"
                  + " atom (only min and max have witnesses), or rename it";
          case null, default ->
              "make "
                  + name
                  + " a whole argument of a positive atom, or set it with `=` from bound"
                  + " variables; a symbol needs double quotes";
        };
    return culprit.span().error("variable " + name + " is unbound (ungrounded)", remedy);
  }
}
