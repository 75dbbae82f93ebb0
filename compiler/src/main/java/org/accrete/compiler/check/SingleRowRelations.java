package org.accrete.compiler.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;

/** The relations that cannot have two rows, whatever the input. */
final class SingleRowRelations {
  private final Set<String> found = new HashSet<>();

  SingleRowRelations(Program program) {
    Map<String, Integer> sources = new HashMap<>();
    program.facts().forEach(fact -> sources.merge(fact.relation(), 1, Integer::sum));
    program.inputs().forEach(input -> sources.merge(input.name(), 2, Integer::sum));
    Map<String, Relation> relations = new HashMap<>();
    program.relations().forEach(relation -> relations.put(relation.name(), relation));
    for (Stratum stratum : program.strata()) {
      for (Rule rule : stratum.rules()) {
        sources.merge(
            rule.head().relation(),
            rule.body().stream().anyMatch(this::multiplies) ? 2 : 1,
            Integer::sum);
      }
      for (String name : stratum.relations()) {
        Relation relation = Objects.requireNonNull(relations.get(name));
        if (sources.getOrDefault(name, 0) == 1
            || relation.arity() == (relation.mark().improves() ? 1 : 0)) {
          found.add(name);
        }
      }
    }
  }

  boolean contains(String relation) {
    return found.contains(relation);
  }

  private boolean multiplies(Literal literal) {
    return literal instanceof Literal.Range
        || (literal instanceof Literal.Atom atom && !contains(atom.relation()));
  }
}
