package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.workloads.Recipe;
import org.accrete.workloads.direct.Direct;

/** Asks only what is too heavy for an {@link Analyst}'s mix, so that one such is always running. */
record Specialist(Desk desk, long mostRows) {
  /** With 20 million rows, a marathon joins about ten billion. */
  private static final int ROWS_PER_TRY = 20_000;

  /** Shortest paths that try each edge many times, at ever greater lengths. */
  private static final String MARATHON =
      """
      .decl edge(from: number, to: number, weight: number)
      .decl source(vertex: number)
      .decl distance(vertex: number, min length: number)
      .input edge, source
      .output distance
      distance(s, 0) :- source(s).
      distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(0, %d).
      """;

  /** Queries that last through many faults, and many checkpoints. */
  void runMarathons(AtomicBoolean closing) throws IOException, InterruptedException {
    Recipe recipe = new Recipe("graph", desk.dice.below(1 << 30), mostRows / 2, Map.of());
    Optional<Question> paths = Optional.empty();
    while (!closing.get()) {
      if (paths.isEmpty()) {
        paths = new Study(recipe, Direct.SHORTEST_PATHS).load(desk);
      } else {
        String text = MARATHON.formatted(Math.ceilDiv(mostRows, ROWS_PER_TRY));
        ask(new Question("marathon", text, paths.get().dataset(), paths.get().expected()));
      }
    }
  }

  void runDrills(AtomicBoolean closing) throws InterruptedException {
    while (!closing.get()) {
      ask(Drill.draw(desk.dice, mostRows));
    }
  }

  /** Half go unwatched, since snapshots force checkpoints and would hide a want of them. */
  private void ask(Question question) throws InterruptedException {
    Optional<Inquiry> submitted = Inquiry.submit(desk, question, null);
    if (submitted.isPresent()) {
      Inquiry inquiry = submitted.get();
      if (desk.dice.chance(0.5)) {
        inquiry.watch();
      }
      inquiry.conclude();
      desk.meddle("DELETE", "queries/" + inquiry.id());
      inquiry.forget();
    }
  }
}
