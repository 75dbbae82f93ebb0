package org.accrete.language.planner;

/**
 * The sizes at which plans change shape. Any values give the same answers, so tests set them low to
 * see on a few rows the plans that billions would get.
 *
 * @param copiedRows a relation is copied to every partition if that makes no more rows than this
 * @param hubRows the fewest rows for which a key is sliced
 * @param wholeRows an aggregate over no more rows than this is reduced whole, however skewed
 * @param propagatedEdges labels are propagated over this many edges without contracting them
 * @param hoistedRows a stored relation larger than this is worth extra planning, such as a join
 *     index
 */
public record Thresholds(
    long copiedRows, long hubRows, long wholeRows, long propagatedEdges, long hoistedRows) {
  public static final Thresholds DEFAULT =
      new Thresholds(1 << 17, 2_000, 1 << 17, 1 << 14, 1 << 20);

  /**
   * The least work under one key for which a running stage is given up: as much as it takes to join
   * two keys of half a hub each.
   */
  public long hubWork() {
    return hubRows * hubRows / 4;
  }
}
