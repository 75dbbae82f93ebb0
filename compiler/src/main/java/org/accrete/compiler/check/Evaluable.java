package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.query.Cancellation;

/**
 * Those of some literals that can be evaluated from given variables, in an order that allows it.
 * Their atoms must have no computed argument.
 *
 * @param variables the given ones, and those that the literals bind
 */
record Evaluable(List<Literal> literals, Set<Variable> variables) {

  static Evaluable from(Collection<Variable> given, List<Literal> literals) {
    return grow(given, literals, false);
  }

  /** The same, but an atom counts only once one of its variables is bound, as for a lookup. */
  static Evaluable byLookupsFrom(Collection<Variable> given, List<Literal> literals) {
    return grow(given, literals, true);
  }

  /** Those of the literals that are not among these. */
  List<Literal> rest(List<Literal> all) {
    return all.stream().filter(each -> !literals.contains(each)).toList();
  }

  private static Evaluable grow(
      Collection<Variable> given, List<Literal> literals, boolean byLookups) {
    Set<Variable> bound = new LinkedHashSet<>(given);
    List<Literal> taken = new ArrayList<>();
    List<Literal> open = literals;
    for (int before = -1; taken.size() > before; ) {
      Cancellation.check();
      before = taken.size();
      List<Literal> later = new ArrayList<>();
      for (Literal literal : open) {
        if (literal instanceof Literal.Atom
            ? !byLookups || !Collections.disjoint(bound, literal.variables())
            : literal.isReady(bound)) {
          taken.add(literal);
          bound.addAll(literal.variables());
        } else {
          later.add(literal);
        }
      }
      open = later;
    }
    return new Evaluable(taken, bound);
  }
}
