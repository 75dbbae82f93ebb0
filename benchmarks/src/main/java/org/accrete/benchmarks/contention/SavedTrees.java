package org.accrete.benchmarks.contention;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.accrete.workloads.direct.OutputDigest;

/** Merger trees that were built once and saved as a data set, and the two ways to look one up. */
record SavedTrees(String dataset, long trees) {
  private static final int HALOES = 1000;
  private static final int BRANCHES = 10;

  private static final String RELATIONS =
      """
      .decl progenitor(later: number, earlier: number)
      .decl tree(galaxy: number, halo: number)
      """;

  private static final String BUILD =
      """
      .decl halo(id: number, descendant: number)
      .input halo
      .output progenitor, tree
      progenitor(d, h) :- halo(h, d), d != h.
      tree(g, g) :- halo(g, g).
      tree(g, p) :- tree(g, h), progenitor(h, p).
      """;

  private static final String QUESTION =
      """
      .decl galaxy(halo: number)
      .decl ancestor(galaxy: number, halo: number)
      .input progenitor, tree, galaxy
      .output ancestor
      """;

  /** How a tree is found. */
  enum LookupMethod {
    /** In one probe of the saved trees. */
    READ("ancestor(g, h) :- galaxy(g), tree(g, h)."),
    /** By following the saved links, a hundred deep. */
    WALK("ancestor(g, g) :- galaxy(g). ancestor(g, p) :- ancestor(g, h), progenitor(h, p).");

    private final String rules;

    LookupMethod(String rules) {
      this.rules = rules;
    }
  }

  static SavedTrees build(ScenarioContext context, long haloes) throws InterruptedException {
    SavedTrees savedTrees =
        new SavedTrees(ScenarioContext.freshName(), Math.ceilDiv(haloes, HALOES));
    String catalogue =
        context.load(
            FormulaRelation.of(
                "halo id descendant",
                savedTrees.trees * HALOES,
                FormulaRelation::scatter,
                halo -> FormulaRelation.scatter(halo - Math.min(halo % HALOES, BRANCHES))));
    // What is saved is checked by every lookup.
    CheckedQuery build = new CheckedQuery(RELATIONS + BUILD, catalogue, new OutputDigest(0, 0));
    context.client().forget(build.await(context.client(), savedTrees.dataset).id());
    context.client().drop(catalogue);
    return savedTrees;
  }

  /** For a galaxy chosen at random. */
  CheckedQuery lookup(LookupMethod method) {
    long root = ThreadLocalRandom.current().nextLong(trees) * HALOES;
    long galaxy = FormulaRelation.scatter(root);
    FormulaRelation tree =
        FormulaRelation.of(
            "ancestor galaxy halo",
            HALOES,
            _ -> galaxy,
            halo -> FormulaRelation.scatter(root + halo));
    return new CheckedQuery(
        RELATIONS + QUESTION + method.rules,
        dataset,
        List.of("galaxy(" + galaxy + ")"),
        tree.answer());
  }
}
