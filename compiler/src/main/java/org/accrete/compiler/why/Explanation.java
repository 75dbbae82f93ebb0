package org.accrete.compiler.why;

import java.util.List;
import java.util.Optional;

/**
 * Why a fact holds, or why it does not. Facts and conditions are written as in a program.
 *
 * @param steps a derivation whose last step is the fact; none if the fact does not hold
 * @param obstacles if it does not, one for each way in which its relation can get rows
 * @param instead the row that its key has, if it does not hold and its relation merges rows
 */
public record Explanation(
    String fact, List<Step> steps, List<Obstacle> obstacles, Optional<String> instead) {
  /**
   * One fact of a derivation.
   *
   * @param rule empty for a row that was given. A count may have several, one on each line
   * @param because the indexes of the earlier steps whose rows the rule read
   * @param conditions the rule's tests, negations and aggregates, with their values
   * @param omitted how many matches of its counts and aggregates are not in {@code because}
   * @param superseded whether the recursion later gave the fact's key a better value
   */
  public record Step(
      String fact,
      Optional<String> rule,
      List<Integer> because,
      List<String> conditions,
      long omitted,
      boolean superseded) {}

  /**
   * How far a rule gets towards the fact.
   *
   * @param rule empty for the rows that were given
   * @param holds the literals that one of the furthest matches satisfies, with its values
   * @param fails what no match gets past; empty if the rule holds, but its row is not kept
   */
  public record Obstacle(
      Optional<String> rule, List<String> holds, Optional<String> fails, String reason) {}
}
