package org.accrete.compiler.program;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.core.columns.Type;

/**
 * A program that passed every check.
 *
 * @param relations in order of declaration
 * @param rules in order of {@link Rule#number}, which is the index here
 * @param strata every relation once, each stratum after those that it reads
 * @param disabledPasses the optimiser's passes that `.pragma "disable-passes"` names
 * @param warnings probable mistakes, in the order of the text
 */
public record Program(
    List<Relation> relations,
    List<Rule> rules,
    List<Fact> facts,
    List<Stratum> strata,
    List<Parameter> parameters,
    List<String> disabledPasses,
    List<Diagnostic> warnings) {

  /**
   * Among {@link #disabledPasses}, makes a binding that meets an evaluation error derive nothing.
   * It is for replaying a complete query's superseded values, whose errors never counted.
   */
  public static final String ERROR_CHECKS = "error-checks";

  /** Rough sizes on the heap, with their terms and positions. */
  private static final int BYTES_PER_LITERAL = 400;

  private static final int BYTES_PER_FACT = 120;

  /** A parameter, with the value that it has in this program. */
  public record Parameter(String name, Type type, String value) {}

  /** About what it takes on the heap. */
  public long heapBytes() {
    long literals = rules.stream().mapToLong(rule -> 1L + rule.body().size()).sum();
    return literals * BYTES_PER_LITERAL + (long) facts.size() * BYTES_PER_FACT;
  }

  public Optional<Relation> find(String name) {
    return relations.stream().filter(relation -> relation.name().equals(name)).findFirst();
  }

  /** A relation that is known to be declared. */
  public Relation relation(String name) {
    return find(name).orElseThrow(() -> new IllegalArgumentException("no relation " + name));
  }

  /** Those for which rows must be stored or supplied. */
  public List<Relation> inputs() {
    return relations.stream().filter(each -> each.isInput() && !each.isRecorded()).toList();
  }

  public List<Relation> outputs() {
    return relations.stream().filter(Relation::isOutput).toList();
  }

  /** The relations on which an output, a printed size or an assertion depends. */
  public Set<String> neededRelations() {
    return neededBy(relations.stream().filter(Relation::isRequired).map(Relation::name).toList());
  }

  /** These relations, and those on which they depend. */
  public Set<String> neededBy(List<String> readers) {
    Set<String> needed = new TreeSet<>(readers);
    for (Stratum stratum : strata.reversed()) {
      if (stratum.relations().stream().anyMatch(needed::contains)) {
        stratum.rules().stream()
            .flatMap(rule -> rule.body().stream())
            .flatMap(Literal::relations)
            .forEach(needed::add);
      }
    }
    return needed;
  }

  /** The relations that these name in {@code snapshots_of}. They must be found, if not read. */
  public Set<String> describedBy(Set<String> inputs) {
    return relations.stream()
        .filter(relation -> inputs.contains(relation.name()))
        .flatMap(relation -> relation.inputs().stream())
        .flatMap(directive -> directive.snapshotsOf().stream())
        .collect(Collectors.toSet());
  }

  public List<Fact> factsOf(String relation) {
    return facts.stream().filter(fact -> fact.relation().equals(relation)).toList();
  }

  /**
   * Whether the rule is recursive and can derive a value that none of its atoms holds. A recursion
   * without such a rule only rearranges finitely many values, so it ends.
   */
  public boolean computesInRecursion(Rule rule) {
    List<Literal.Atom> atoms =
        rule.body().stream()
            .filter(Literal.Atom.class::isInstance)
            .map(Literal.Atom.class::cast)
            .toList();
    boolean recursive =
        strata.stream()
            .filter(stratum -> stratum.relations().contains(rule.head().relation()))
            .anyMatch(stratum ->
                atoms.stream().anyMatch(atom -> stratum.relations().contains(atom.relation())));
    return recursive
        && rule.head().arguments().stream()
            .anyMatch(argument ->
                !(argument instanceof Term.Value)
                    && atoms.stream().noneMatch(atom -> atom.arguments().contains(argument)));
  }
}
