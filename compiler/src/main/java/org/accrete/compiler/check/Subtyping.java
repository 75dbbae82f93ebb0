package org.accrete.compiler.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.plan.ScalarOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks a rule against declared subtypes and unions. A variable is of every type that a positive
 * atom gives it. Constants and calculated values have no declared type, so they fit any column with
 * the right primitive one.
 */
final class Subtyping {
  private final Declarations declarations;
  private final Map<String, DeclaredType> variables;

  private Subtyping(Declarations declarations, Map<String, DeclaredType> inherited) {
    this.declarations = declarations;
    this.variables = new HashMap<>(inherited);
  }

  static void check(Formula.Atom head, List<UntypedLiteral> literals, Declarations declarations) {
    Subtyping body = new Subtyping(declarations, Map.of());
    body.read(literals);
    for (int column = 0; column < head.arguments().size(); column++) {
      Argument argument = head.arguments().get(column);
      DeclaredType given = body.declaredTypeOf(argument);
      DeclaredType needed = declarations.declaredType(head, column);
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

  private void read(List<UntypedLiteral> literals) {
    for (UntypedLiteral literal : literals) {
      if (literal instanceof Conjunct.Atom(Formula.Atom atom, boolean negated) && !negated) {
        Relation relation = declarations.relation(atom);
        int declared = relation.arity() - (relation.mark() == Mark.COUNT ? 1 : 0);
        for (int column = 0; column < declared; column++) {
          narrow(atom.arguments().get(column), declarations.declaredType(atom, column));
        }
      }
    }
    boolean narrowed = true;
    while (narrowed) {
      narrowed = false;
      for (UntypedLiteral literal : literals) {
        if (literal instanceof Conjunct.Comparison test
            && test.operator() == ScalarOperator.EQUAL) {
          narrowed |= narrow(test.left(), declaredTypeOf(test.right()));
          narrowed |= narrow(test.right(), declaredTypeOf(test.left()));
        }
      }
    }
    for (UntypedLiteral literal : literals) {
      if (literal instanceof UntypedLiteral.Aggregate aggregate) {
        new Subtyping(declarations, variables).read(aggregate.inside().literals());
      }
    }
  }

  private @Nullable DeclaredType declaredTypeOf(Argument argument) {
    return switch (argument) {
      case Argument.Variable variable -> variables.get(variable.name());
      case Argument.Cast cast -> declarations.declaredType(cast.type());
      default -> null;
    };
  }

  /** Notes that a variable is also of this type, and returns whether that is news. */
  private boolean narrow(Argument argument, @Nullable DeclaredType type) {
    if (type == null || !(argument instanceof Argument.Variable(String name, SourceSpan span))) {
      return false;
    }
    DeclaredType before = variables.get(name);
    DeclaredType after = before == null ? type : before.intersect(type);
    if (before != null && after.members().isEmpty()) {
      throw span.error(
          "type mismatch: %s cannot have both type %s and type %s"
              .formatted(span.quoted(), before.name(), type.name()),
          "check the order of the arguments; if that is meant, cast it: `as(value, "
              + type.name()
              + ")`");
    }
    variables.put(name, after);
    return !after.equals(before);
  }
}
