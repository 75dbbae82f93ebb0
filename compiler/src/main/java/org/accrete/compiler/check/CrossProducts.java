package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Term;
import org.accrete.core.query.Cancellation;

/**
 * Warns of two atoms that no chain of shared variables connects, so that every row of one is paired
 * with every row of the other. A relation that cannot have two rows is a constant, and is exempt.
 */
final class CrossProducts {
  private final Program program;
  private final SourceMap sourceMap;
  private final Warnings warnings;
  private final SingleRowRelations singleRow;

  CrossProducts(
      Program program, SingleRowRelations singleRow, SourceMap sourceMap, Warnings warnings) {
    this.program = program;
    this.singleRow = singleRow;
    this.sourceMap = sourceMap;
    this.warnings = warnings;
  }

  void check() {
    program.rules().forEach(rule -> check(rule.head().relation(), rule.body(), List.of()));
  }

  /** Inside an aggregate, the outer variables count as connected: they have one value at a time. */
  private void check(String head, List<Literal> body, List<Term.Variable> outer) {
    Cancellation.check();
    Map<String, String> parents = new HashMap<>();
    unite(outer, parents);
    List<Literal.Atom> atoms = new ArrayList<>();
    for (Literal literal : body) {
      unite(literal.variables(), parents);
      if (literal instanceof Literal.Aggregate aggregate) {
        check(head, aggregate.body(), aggregate.outer());
      } else if (literal instanceof Literal.Atom atom
          && !singleRow.contains(atom.relation())
          && hasNamedVariable(atom)) {
        atoms.add(atom);
      }
    }
    atoms.stream()
        .filter(atom -> !group(atom, parents).equals(group(atoms.getFirst(), parents)))
        .findFirst()
        .ifPresent(atom ->
            warnings.add(
                head,
                sourceMap.of(atom),
                "cross product: nothing connects %s with %s, so every pair of their rows is tried"
                    .formatted(
                        sourceMap.of(atom).quoted(), sourceMap.of(atoms.getFirst()).quoted()),
                "check the variables' spelling; if that is meant, add `.pragma \"suppress-warnings\" \"%s\"`"
                    .formatted(head)));
  }

  /** An atom of constants and wildcards only asks whether there is such a row. */
  private static boolean hasNamedVariable(Literal.Atom atom) {
    return atom.variables().stream().anyMatch(variable -> !variable.name().startsWith("#"));
  }

  private static String group(Literal.Atom atom, Map<String, String> parents) {
    return root(atom.variables().getFirst().name(), parents);
  }

  private static void unite(List<Term.Variable> variables, Map<String, String> parents) {
    for (Term.Variable variable : variables) {
      String first = root(variables.getFirst().name(), parents);
      String other = root(variable.name(), parents);
      if (!other.equals(first)) {
        parents.put(other, first);
      }
    }
  }

  private static String root(String variable, Map<String, String> parents) {
    String root = variable;
    for (String parent = parents.get(root); parent != null; parent = parents.get(root)) {
      root = parent;
    }
    if (!root.equals(variable)) {
      parents.put(variable, root);
    }
    return root;
  }
}
