package org.accrete.benchmarks.sharing;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.accrete.workloads.direct.Answer;

/** Merger trees that were built once and saved as a data set, and the two ways to look one up. */
record Forest(String dataset, long trees) {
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
  enum Way {
    /** In one probe of the saved trees. */
    READ("ancestor(g, h) :- galaxy(g), tree(g, h)."),
    /** By following the saved links, a hundred deep. */
    WALK("ancestor(g, g) :- galaxy(g). ancestor(g, p) :- ancestor(g, h), progenitor(h, p).");

    private final String rules;

    Way(String rules) {
      this.rules = rules;
    }
  }

  static Forest plant(Laboratory laboratory, long haloes) throws InterruptedException {
    Forest forest = new Forest(Laboratory.freshName(), Math.ceilDiv(haloes, HALOES));
    String catalogue =
        laboratory.load(
            Formula.of(
                "halo id descendant",
                forest.trees * HALOES,
                Formula::scatter,
                halo -> Formula.scatter(halo - Math.min(halo % HALOES, BRANCHES))));
    // What is saved is checked by every lookup.
    Errand build = new Errand(RELATIONS + BUILD, catalogue, new Answer(0, 0));
    laboratory.client().forget(build.await(laboratory.client(), forest.dataset).id());
    laboratory.client().drop(catalogue);
    return forest;
  }

  /** For a galaxy chosen at random. */
  Errand lookup(Way way) {
    long root = ThreadLocalRandom.current().nextLong(trees) * HALOES;
    long galaxy = Formula.scatter(root);
    Formula tree =
        Formula.of(
            "ancestor galaxy halo", HALOES, _ -> galaxy, halo -> Formula.scatter(root + halo));
    return new Errand(
        RELATIONS + QUESTION + way.rules,
        dataset,
        List.of("galaxy(" + galaxy + ")"),
        tree.answer());
  }
}
