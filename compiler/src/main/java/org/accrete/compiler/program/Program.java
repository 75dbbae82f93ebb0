package org.accrete.compiler.program;

import java.util.List;
import java.util.Optional;

/**
 * A program that passed every check.
 *
 * @param relations in order of declaration
 * @param rules in order of {@link Rule#number}, which is the index here
 * @param strata every relation once, each stratum after those that it reads
 */
public record Program(
    List<Relation> relations, List<Rule> rules, List<Fact> facts, List<Stratum> strata) {

  public Optional<Relation> find(String name) {
    return relations.stream().filter(relation -> relation.name().equals(name)).findFirst();
  }

  /** A relation that is known to be declared. */
  public Relation relation(String name) {
    return find(name).orElseThrow(() -> new IllegalArgumentException("no relation " + name));
  }

  public List<Relation> inputs() {
    return relations.stream().filter(Relation::isInput).toList();
  }

  public List<Relation> outputs() {
    return relations.stream().filter(Relation::isOutput).toList();
  }

  public List<Fact> factsOf(String relation) {
    return facts.stream().filter(fact -> fact.relation().equals(relation)).toList();
  }
}
