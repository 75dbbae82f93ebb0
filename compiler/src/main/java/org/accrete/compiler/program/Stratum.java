package org.accrete.compiler.program;

import java.util.List;

/**
 * Relations that all depend on each other, with the rules that derive them. A relation that no rule
 * derives is a stratum with no rules.
 *
 * @param recursive whether a rule here reads a relation of this stratum
 */
public record Stratum(List<String> relations, List<Rule> rules, boolean recursive) {
  /** Whether it aggregates or negates a relation of its own, so that its keys need an order. */
  public boolean isOrdered() {
    return recursive
        && rules.stream()
            .flatMap(rule -> rule.body().stream())
            .filter(literal -> !(literal instanceof Literal.Atom))
            .flatMap(Literal::relations)
            .anyMatch(relations::contains);
  }

  /** With each rule replaced by the one that has its number among these. */
  public Stratum withRulesOf(List<Rule> all) {
    return new Stratum(
        relations, rules.stream().map(rule -> all.get(rule.number())).toList(), recursive);
  }
}
