package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.function.Function;
import java.util.function.Predicate;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.state.Stage;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.language.plan.Store;
import org.accrete.verification.simulator.Mishap;
import org.accrete.verification.simulator.Rig;
import org.accrete.verification.simulator.Seals;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Moments that last too short a time for random faults and schedules to find them often. */
final class Windows {
  private static final int QUERIES = 4;

  private Windows() {}

  /**
   * Few batches are under way, so that one that a wave counts only as sent can cancel one that it
   * counts only as received. Each hop through an exchange may fork, and leave a straggler behind.
   */
  static void whileAWaveIsOut(Rig rig) {
    String rules =
        """
        .decl leap(vertex: number) .output leap
        leap(0).
        leap(d) :- leap(a), edge(a, b, _), edge(b, c, _), edge(c, d, _).
        """;
    NodeId late = rig.workers().getFirst();
    rig.network()
        .delay(frame ->
            switch (frame.traffic()) {
              case WAVES -> frame.to().equals(late) ? 2 * MILLISECOND : 0;
              case FACTS ->
                  rig.dice().chance(0.5) ? rig.dice().magnitude(MILLISECOND, 20 * MILLISECOND) : 0;
              default -> 0;
            });
    for (int query = 0; query < QUERIES; query++) {
      rig.finish(rig.submit(Jobs.over(Jobs.tree(rig.dice(), 400, 6), rules)));
    }
  }

  /** The partitions that are lost may then head for another fixpoint than the sealed ones. */
  static void asLinksSeal(Rig rig) {
    rig.network()
        .delay(frame ->
            switch (frame.traffic()) {
              case FACTS -> rig.dice().magnitude(MICROSECOND, 5 * MILLISECOND);
              case PARTS -> 10 * MILLISECOND;
              default -> 0;
            });
    for (int query = 0; query < QUERIES; query++) {
      Seals seals = new Seals();
      strikeAfter(
          rig,
          frame -> seals.isFirstNews(frame) && unitesLinks(rig),
          2 * MILLISECOND,
          _ -> rig.dice().pick(rig.workers()));
      rig.finish(rig.submit(Jobs.component(rig.dice(), 3_000)));
      rig.pass(SECOND);
      rig.settle();
    }
  }

  /** Rows that a checkpoint already holds have changed places with rows that it does not. */
  static void afterAPileHasSettled(Rig rig) {
    long transit = 800 * MILLISECOND;
    rig.network().delay(frame -> frame.traffic() == Traffic.CHECKPOINTS ? transit : 0);
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 8_000, 8_000), 1));
    rig.pass(rig.dice().magnitude(SECOND, 3 * SECOND));
    strikeAfter(rig, Windows::closesACut, transit * 3 / 2, Frame::from);
    rig.finish(query);
  }

  /** Kills one node, shortly after the next frame of some kind is sent. */
  private static void strikeAfter(
      Rig rig, Predicate<Frame> awaited, long nanos, Function<Frame, NodeId> victim) {
    rig.network()
        .watch(frame -> {
          if (awaited.test(frame)) {
            rig.network().watch(_ -> {});
            rig.timeline().after(nanos, () -> rig.strike(Mishap.KILL, victim.apply(frame), SECOND));
          }
        });
  }

  private static boolean closesACut(Frame frame) {
    return Pieces.in(frame)
        .filter(piece -> piece.effect() != CheckpointMessage.Piece.Effect.NONE)
        .isPresent();
  }

  private static boolean unitesLinks(Rig rig) {
    return rig.state().all(Stage.class).stream()
        .flatMap(stage -> stage.plan().stores().stream())
        .anyMatch(store -> store.merge() == Store.Merge.LINK);
  }
}
