package org.accrete.benchmarks.contention;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.accrete.workloads.direct.OutputDigest;

/** The hubs that a power-law graph does not have, each beside the same rows without one. */
record HotKeyScenario(ScenarioContext context) {
  private static final int IMPROVEMENTS = 1000;
  private static final int SMALL_GROUP = 1024;

  private static final String SET =
      """
      .decl held(group: number, union id: number)
      .output held
      held(g, i) :- member(g, i).
      held(-1 - g, i) :- held(g, i), g >= 0.
      """;

  private static final String COUNT =
      """
      .decl size(group: number, count id: number)
      .output size
      size(g, i) :- member(g, i).
      """;

  private static final String JOIN =
      """
      .decl open(group: number)
      open(g) :- member(g, _).
      .decl found(id: number)
      .output found
      found(i) :- open(g), member(g, i).
      """;

  /** Adds nothing, but makes the hub and what it is joined with grow in one recursion. */
  private static final String FEEDBACK =
      "member(0, i) :- found(i), i = 0, i = strlen(to_string(i)).\n";

  /** Makes the count part of a recursion. */
  private static final String THRESHOLD = "member(0, 0) :- size(_, n), n > 1000000000000.\n";

  /** The set is passed along a link, for which it is stored by its group. */
  private static final String HANDED_ON =
      """
      .decl heir(group: number, to: number)
      heir(g, -1 - g) :- g = range(0, 100000).
      .decl held(group: number, union id: number)
      .output held
      held(g, i) :- member(g, i).
      held(h, i) :- held(g, i), heir(g, h).
      """;

  void run() throws InterruptedException {
    improving();
    long rows = context.rows() / SMALL_GROUP * SMALL_GROUP;
    String items =
        context.load(
            FormulaRelation.of("item position id", rows, p -> p, FormulaRelation::scatter));
    OutputDigest ids = FormulaRelation.of("found id", rows, FormulaRelation::scatter).answer();
    contrast("one key's set", SET, items, rows, size -> held(rows, size));
    contrast("a set handed on in a recursion", HANDED_ON, items, rows, size -> held(rows, size));
    LongFunction<OutputDigest> sizes =
        size ->
            FormulaRelation.of("size group id", rows / size, group -> group, _ -> size).answer();
    contrast("one key's count", COUNT, items, rows, sizes);
    contrast("a count in a recursion", COUNT + THRESHOLD, items, rows, sizes);
    contrast("derived before a join", JOIN, items, rows, _ -> ids);
    contrast("derived in the recursion", JOIN + FEEDBACK, items, rows, _ -> ids);
    context.client().drop(items);
  }

  private void improving() throws InterruptedException {
    CheckedQuery once = ShortestPathQueries.load(context, approach(1));
    CheckedQuery often = ShortestPathQueries.load(context, approach(IMPROVEMENTS));
    context.compare(new TreeMap<>(Map.of("hub improved once", once, "hub improved often", often)));
    context.client().drop(once.dataset());
    context.client().drop(often.dataset());
  }

  /** A path from the source, each vertex of which has a shorter way to the hub than the last. */
  private FormulaRelation approach(long length) {
    long hub = -1;
    return FormulaRelation.of(
        "edge from to weight",
        2 * length + context.rows(),
        edge -> edge < 2 * length ? edge % length : hub,
        edge -> edge < length ? edge + 1 : edge < 2 * length ? hub : FormulaRelation.scatter(edge),
        edge -> edge >= length && edge < 2 * length ? 2 * (2 * length - edge) : 1);
  }

  private void contrast(
      String name, String rules, String dataset, long rows, LongFunction<OutputDigest> answers) {
    LongFunction<CheckedQuery> inGroupsOf =
        size -> new CheckedQuery(groups(size) + rules, dataset, answers.apply(size));
    context.compare(
        new TreeMap<>(
            Map.of(
                name + ", hub",
                inGroupsOf.apply(rows),
                name + ", even",
                inGroupsOf.apply(SMALL_GROUP))));
  }

  /** Every program puts its rows in groups of a given size: all in one, or a thousand in each. */
  private static String groups(long size) {
    return """
    .decl item(position: number, id: number)
    .input item
    .decl member(group: number, id: number)
    member(p / %d, i) :- item(p, i).
    """
        .formatted(size);
  }

  private static OutputDigest held(long rows, long size) {
    return FormulaRelation.of(
            "held group id",
            2 * rows,
            row -> row < rows ? row / size : -1 - (row - rows) / size,
            row -> FormulaRelation.scatter(row % rows))
        .answer();
  }
}
