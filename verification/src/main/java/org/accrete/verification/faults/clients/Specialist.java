package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.workloads.Recipe;
import org.accrete.workloads.direct.Direct;
import org.jspecify.annotations.Nullable;

/** Asks only what is too heavy for an {@link Analyst}'s mix, so that one such is always running. */
final class Specialist {
  /** With 20 million rows, a marathon joins about ten billion. */
  private static final int ROWS_PER_TRY = 20_000;

  private final Desk desk;
  private final long mostRows;

  /** Kept for the whole run, so that it lives through every fault and every stranger's attempt. */
  private @Nullable Inquiry first;

  Specialist(Desk desk, long mostRows) {
    this.desk = desk;
    this.mostRows = mostRows;
  }

  /** Queries that last through many faults, and many checkpoints. */
  void runMarathons(AtomicBoolean closing) throws IOException, InterruptedException {
    Recipe recipe = new Recipe("graph", desk.dice.below(1 << 30), mostRows / 2, Map.of());
    Optional<Question> paths = Optional.empty();
    while (!closing.get()) {
      if (paths.isEmpty()) {
        paths = new Study(recipe, Direct.SHORTEST_PATHS).load(desk);
      } else {
        ask(marathon(paths.get()));
      }
    }
    Optional.ofNullable(first).ifPresent(Inquiry::conclude);
  }

  void runDrills(AtomicBoolean closing) throws InterruptedException {
    while (!closing.get()) {
      ask(Drill.draw(desk.dice, mostRows));
    }
    Optional.ofNullable(first).ifPresent(Inquiry::conclude);
  }

  /** The same shortest paths, with each edge tried many times at ever greater lengths. */
  private Question marathon(Question paths) {
    String text =
        """
        .decl edge(from: number, to: number, weight: number)
        .decl source(vertex: number)
        .decl distance(vertex: number, min length: number)
        .input edge, source
        .output distance
        distance(s, 0) :- source(s).
        distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(0, %d).
        """
            .formatted(Math.ceilDiv(mostRows, ROWS_PER_TRY));
    return new Question("marathon", text, paths.dataset(), paths.expected());
  }

  /** Half go unwatched, since snapshots force checkpoints and would hide a want of them. */
  private void ask(Question question) throws InterruptedException {
    Optional<Inquiry> submitted = Inquiry.submit(desk, question, null);
    if (submitted.isEmpty()) {
      return;
    }
    Inquiry inquiry = submitted.get();
    if (desk.dice.chance(0.5)) {
      inquiry.watch();
    }
    inquiry.conclude();
    if (first == null) {
      first = inquiry;
    } else {
      inquiry.forget();
    }
    desk.meddle("DELETE", "queries/" + first.id());
  }
}
