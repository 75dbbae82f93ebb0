package org.accrete.language.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.language.program.Operator;
import org.accrete.language.program.Relation;
import org.accrete.language.program.Relation.Mark;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Formula;
import org.accrete.language.syntax.Span;
import org.jspecify.annotations.Nullable;

/**
 * Checks a rule against declared subtypes and unions. A variable is of every type that a positive
 * atom gives it. Constants and calculated values have no declared type, so they fit any column with
 * the right primitive one.
 */
final class Subtyping {
  private final Declarations declarations;
  private final Map<String, Domain> variables;

  private Subtyping(Declarations declarations, Map<String, Domain> inherited) {
    this.declarations = declarations;
    this.variables = new HashMap<>(inherited);
  }

  static void check(Formula.Atom head, List<Goal> goals, Declarations declarations) {
    Subtyping body = new Subtyping(declarations, Map.of());
    body.read(goals);
    for (int column = 0; column < head.arguments().size(); column++) {
      Argument argument = head.arguments().get(column);
      Domain given = body.domainOf(argument);
      Domain needed = declarations.domain(head, column);
      if (given != null && !given.isWithin(needed)) {
        String text = argument.span().quoted();
        throw argument
            .span()
            .error(
                "type mismatch: %s has type %s, which is not a subtype of this column's %s"
                    .formatted(text, given.name(), needed.name()),
                "if that is meant, cast it: `as(value, " + needed.name() + ")`");
      }
    }
  }

  private void read(List<Goal> goals) {
    for (Goal goal : goals) {
      if (goal instanceof Condition.Atom(Formula.Atom atom, boolean negated) && !negated) {
        Relation relation = declarations.relation(atom);
        int declared = relation.arity() - (relation.mark() == Mark.COUNT ? 1 : 0);
        for (int column = 0; column < declared; column++) {
          narrow(atom.arguments().get(column), declarations.domain(atom, column));
        }
      }
    }
    boolean narrowed = true;
    while (narrowed) {
      narrowed = false;
      for (Goal goal : goals) {
        if (goal instanceof Condition.Comparison test && test.operator() == Operator.EQUAL) {
          narrowed |= narrow(test.left(), domainOf(test.right()));
          narrowed |= narrow(test.right(), domainOf(test.left()));
        }
      }
    }
    for (Goal goal : goals) {
      if (goal instanceof Goal.Aggregate aggregate) {
        new Subtyping(declarations, variables).read(aggregate.inside().goals());
      }
    }
  }

  private @Nullable Domain domainOf(Argument argument) {
    return switch (argument) {
      case Argument.Variable variable -> variables.get(variable.name());
      case Argument.Cast cast -> declarations.domain(cast.type());
      default -> null;
    };
  }

  /** Notes that a variable is also of this type, and returns whether that is news. */
  private boolean narrow(Argument argument, @Nullable Domain domain) {
    if (domain == null || !(argument instanceof Argument.Variable(String name, Span span))) {
      return false;
    }
    Domain before = variables.get(name);
    Domain after = before == null ? domain : before.intersect(domain);
    if (before != null && after.members().isEmpty()) {
      throw span.error(
          "type mismatch: %s cannot have both type %s and type %s"
              .formatted(span.quoted(), before.name(), domain.name()),
          "check the order of the arguments; if that is meant, cast it: `as(value, "
              + domain.name()
              + ")`");
    }
    variables.put(name, after);
    return !after.equals(before);
  }
}
