package org.accrete.compiler.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.syntax.Argument;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/** Which names an aggregate's body can bind, judged as it is written, before it is flattened. */
final class BindableNames {
  private BindableNames() {}

  /** The names that stand alone in a positive atom or on one side of an equality. */
  static Set<String> in(List<Conjunct> conjuncts) {
    Set<String> names = new HashSet<>();
    for (Conjunct conjunct : conjuncts) {
      if (isPositiveAtom(conjunct) || isEquality(conjunct)) {
        names.addAll(Grounding.bareVariables(conjunct.arguments()));
      }
    }
    return names;
  }

  /** Whether the body binds the name without being given it, though it is given the other names. */
  static boolean binds(List<Conjunct> conjuncts, String name, Set<String> others) {
    // A name that stands nowhere alone can only be given, or be the witness of a nested aggregate.
    Set<String> unbound = in(conjuncts);
    if (!unbound.contains(name)) {
      return false;
    }
    unbound.removeIf(each -> others.contains(each) && !each.equals(name));
    for (int before = -1; unbound.size() != before; ) {
      Cancellation.check();
      before = unbound.size();
      for (Conjunct conjunct : conjuncts) {
        if (isPositiveAtom(conjunct)
            || (isEquality(conjunct)
                && conjunct.arguments().stream().anyMatch(side -> isKnown(side, unbound)))) {
          Grounding.bareVariables(conjunct.arguments()).forEach(unbound::remove);
        }
      }
    }
    return !unbound.contains(name);
  }

  private static boolean isKnown(Argument argument, Set<String> unbound) {
    return argument.variables().stream().noneMatch(variable -> unbound.contains(variable.name()));
  }

  private static boolean isPositiveAtom(Conjunct conjunct) {
    return conjunct instanceof Conjunct.Atom atom && !atom.negated();
  }

  private static boolean isEquality(Conjunct conjunct) {
    return conjunct instanceof Conjunct.Comparison test && test.operator() == ScalarOperator.EQUAL;
  }
}
