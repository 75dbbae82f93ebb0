package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code POST /api/v1/queries/ID/why}: why a fact holds, or why it does not.
 *
 * @param waitFor if there is no answer yet, the query to wait for before repeating the request
 * @param steps a derivation whose last step is the fact; none if the fact does not hold
 * @param obstacles if it does not, what stops each rule
 * @param instead the row that its key has, if it does not hold and its relation merges rows
 * @param text all this for a person to read, with a long derivation folded
 */
public record WhyReply(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String waitFor,
    String fact,
    boolean holds,
    List<Step> steps,
    List<Obstacle> obstacles,
    @Nullable String instead,
    String text) {
  /**
   * The request.
   *
   * @param requestId chosen at random, and kept for all the repeats
   * @param unfolded whether the text should have every step
   */
  public record Request(String requestId, String fact, boolean unfolded) {}

  /**
   * One fact of a derivation.
   *
   * @param rule null for a row that was given. A count may have several, one on each line
   * @param because the indexes of the earlier steps whose rows the rule read
   * @param conditions the rule's tests, negations and aggregates, with their values
   * @param omitted how many matches of its counts and aggregates are not in {@code because}
   * @param superseded whether the recursion later gave the fact's key a better value
   */
  public record Step(
      String fact,
      @Nullable String rule,
      List<Integer> because,
      List<String> conditions,
      long omitted,
      boolean superseded) {}

  /**
   * How far a rule gets towards the fact.
   *
   * @param rule null for the rows that were given
   * @param holds the conditions that one of the furthest matches satisfies, with its values
   * @param fails what no match gets past; null if the rule holds, but its row is not kept
   */
  public record Obstacle(
      @Nullable String rule, List<String> holds, @Nullable String fails, String reason) {}

  public static WhyReply waitingFor(String query, String fact) {
    return new WhyReply(query, fact, false, List.of(), List.of(), null, "");
  }
}
