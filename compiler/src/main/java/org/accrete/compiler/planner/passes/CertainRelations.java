package org.accrete.compiler.planner.passes;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.query.Cancellation;

/**
 * The relations that are certain to be derived. The components operator reads either its links or
 * what its clauses read, so only what both depend on is certain.
 */
final class CertainRelations {
  private final LogicalProgram program;

  /** For each relation of the components operator, those that are derived either way. */
  private final Map<String, Set<String>> eitherWay = new HashMap<>();

  CertainRelations(LogicalProgram program) {
    this.program = program;
    for (Definition labels : program.needed()) {
      if (labels.method() instanceof Definition.Components operator) {
        Cancellation.check();
        List<String> read =
            labels.clauses().stream().flatMap(clause -> clause.relationsRead().stream()).toList();
        Set<String> both = from(Lists.without(read, List.of(labels.name())));
        both.retainAll(from(List.of(operator.links())));
        operator.seeds().ifPresent(both::add);
        eitherWay.put(labels.name(), both);
      }
    }
  }

  /** These relations, and all that must be derived for them. */
  Set<String> from(Collection<String> roots) {
    Set<String> found = new HashSet<>();
    Deque<String> waiting = new ArrayDeque<>(roots);
    while (!waiting.isEmpty()) {
      String name = waiting.pop();
      if (found.add(name)) {
        Set<String> certain = eitherWay.get(name);
        waiting.addAll(
            certain != null
                ? certain
                : program.find(name).map(Definition::relationsRead).orElse(List.of()));
      }
    }
    return found;
  }
}
