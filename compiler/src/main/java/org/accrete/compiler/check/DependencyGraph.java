package org.accrete.compiler.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;

/** Which relations each one reads, and so which are recursive together and in what order. */
public final class DependencyGraph {
  private final List<Rule> rules;
  private final Map<String, Set<String>> reads = new LinkedHashMap<>();
  private final List<List<String>> components;
  private final Map<String, Integer> componentOf = new HashMap<>();

  DependencyGraph(List<Relation> relations, List<Rule> rules) {
    this.rules = rules;
    relations.forEach(relation -> reads.put(relation.name(), new LinkedHashSet<>()));
    for (Rule rule : rules) {
      rule.body().stream()
          .flatMap(Literal::relations)
          .forEach(readsOf(rule.head().relation())::add);
    }
    components = StronglyConnectedComponents.of(List.copyOf(reads.keySet()), this::readsOf);
    for (int index = 0; index < components.size(); index++) {
      for (String relation : components.get(index)) {
        componentOf.put(relation, index);
      }
    }
  }

  /** The relations must include all that the rules read. */
  public static List<Stratum> strataOf(List<Relation> relations, List<Rule> rules) {
    return new DependencyGraph(relations, rules).strata();
  }

  /** Whether a relation that the rule reads depends on the rule's head in turn. */
  boolean isRecursive(Rule rule, String read) {
    return Objects.equals(componentOf.get(rule.head().relation()), componentOf.get(read));
  }

  List<Stratum> strata() {
    Map<Integer, List<Rule>> grouped = new HashMap<>();
    for (Rule rule : rules) {
      grouped
          .computeIfAbsent(componentOf.get(rule.head().relation()), _ -> new ArrayList<>())
          .add(rule);
    }
    List<Stratum> strata = new ArrayList<>();
    for (List<String> component : components) {
      boolean recursive =
          component.size() > 1 || readsOf(component.getFirst()).contains(component.getFirst());
      strata.add(
          new Stratum(
              component, List.copyOf(grouped.getOrDefault(strata.size(), List.of())), recursive));
    }
    return List.copyOf(strata);
  }

  /** A rule may negate or aggregate its own recursion only at keys that can come before its own. */
  void checkOrdered(Rule rule, KeyOrder order, SourceMap sourceMap) {
    String read = order.circularRead(rule).orElse(null);
    if (read == null) {
      return;
    }
    Literal literal =
        rule.body().stream()
            .filter(
                each -> !(each instanceof Literal.Atom) && each.relations().anyMatch(read::equals))
            .findFirst()
            .orElseThrow();
    String head = rule.head().relation();
    boolean negation = literal instanceof Literal.Negation;
    throw sourceMap
        .of(literal)
        .error(
            "cannot stratify: `%s` is %s inside its own recursion (%s reads %s), and %s"
                .formatted(
                    read,
                    negation ? "negated" : "aggregated",
                    head,
                    path(read, head),
                    order.whyUnordered(read)),
            "read it only at other keys, to which relations outside the recursion lead from the"
                + " head's key; or "
                + (negation
                    ? "negate only a relation that does not depend on `" + head + "`"
                    : "mark the last column of a relation `min`, `max` or `count`, or aggregate in"
                        + " a later relation"));
  }

  /** A shortest chain of reads from one relation to another, in words. */
  private String path(String from, String to) {
    Map<String, String> readBy = new HashMap<>(Map.of(from, from));
    Deque<String> frontier = new ArrayDeque<>(List.of(from));
    while (!readBy.containsKey(to)) {
      String reader = frontier.remove();
      readsOf(reader).stream()
          .filter(read -> readBy.putIfAbsent(read, reader) == null)
          .forEach(frontier::add);
    }
    Deque<String> path = new ArrayDeque<>(List.of(to));
    while (!path.getFirst().equals(from)) {
      path.addFirst(Objects.requireNonNull(readBy.get(path.getFirst())));
    }
    return String.join(", which reads ", path);
  }

  private Set<String> readsOf(String relation) {
    return Objects.requireNonNull(reads.get(relation));
  }
}
