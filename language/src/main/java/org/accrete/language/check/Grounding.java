package org.accrete.language.check;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.language.program.Operator;
import org.accrete.language.program.ProgramError;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Argument.Variable;

/** Checks that every variable gets its values from somewhere, whatever the order of the body. */
final class Grounding {
  private Grounding() {}

  static void check(List<Goal> goals, List<Argument> results, Set<String> given) {
    Set<String> bound = bound(goals, given);
    List<Variable> unbound =
        uses(goals, results).stream().filter(each -> !bound.contains(each.name())).toList();
    if (!unbound.isEmpty()) {
      throw error(unbound, goals);
    }
    for (Goal goal : goals) {
      if (goal instanceof Goal.Aggregate aggregate) {
        check(aggregate.inside().goals(), aggregate.inside().results(), bound);
      }
    }
  }

  /** The given variables, and all that the goals can bind from them. */
  static Set<String> bound(List<Goal> goals, Set<String> given) {
    Set<String> bound = new HashSet<>(given);
    boolean grew = true;
    while (grew) {
      grew = false;
      for (Goal goal : goals) {
        grew |= bound.addAll(binds(goal, variable -> bound.contains(variable.name())));
      }
    }
    return bound;
  }

  static List<Variable> uses(List<Goal> goals, List<Argument> results) {
    return Stream.concat(
            goals.stream().flatMap(goal -> goal.arguments().stream()), results.stream())
        .flatMap(argument -> argument.variables().stream())
        .toList();
  }

  /** The names of those arguments that are just a variable. */
  static List<String> lone(List<Argument> arguments) {
    return arguments.stream()
        .flatMap(
            each -> each instanceof Variable variable ? Stream.of(variable.name()) : Stream.empty())
        .toList();
  }

  private static List<String> binds(Goal goal, Predicate<Variable> isBound) {
    Predicate<Argument> known = argument -> argument.variables().stream().allMatch(isBound);
    return switch (goal) {
      case Condition.Atom atom when !atom.negated() -> lone(atom.arguments());
      case Condition.Comparison test
          when test.operator() == Operator.EQUAL && test.arguments().stream().anyMatch(known) ->
          lone(test.arguments());
      case Goal.Range range when range.bounds().stream().allMatch(known) ->
          List.of(range.result().name());
      case Goal.Aggregate aggregate when aggregate.outer().stream().allMatch(known) ->
          List.of(aggregate.result().name());
      default -> List.of();
    };
  }

  /** Blames a variable that nothing could bind, before those that only wait for it. */
  private static ProgramError error(List<Variable> unbound, List<Goal> goals) {
    Set<String> waiting = new HashSet<>();
    goals.forEach(goal -> waiting.addAll(binds(goal, _ -> true)));
    Optional<Variable> orphan =
        unbound.stream().filter(each -> !waiting.contains(each.name())).findFirst();
    Variable culprit = orphan.orElse(unbound.getFirst());
    String name = culprit.span().quoted();
    Optional<Goal> place =
        goals.stream().filter(goal -> uses(List.of(goal), List.of()).contains(culprit)).findFirst();
    String remedy =
        switch (place.orElse(null)) {
          case Condition.Atom atom when atom.negated() ->
              "a negation binds nothing: use " + name + " in a positive atom too, or write `_`";
          case Goal.Aggregate _ ->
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
