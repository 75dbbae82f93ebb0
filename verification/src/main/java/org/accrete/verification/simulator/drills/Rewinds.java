package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import org.accrete.base.world.NodeId;
import org.accrete.verification.simulator.Mishap;
import org.accrete.verification.simulator.Rig;

/** Rewinds to the very start of a stage, which take long enough for more to happen during them. */
final class Rewinds {
  private Rewinds() {}

  /** The second node's checkpoint may be from before the first rewind, or from the midst of it. */
  static void interruptedByASecondCrash(Rig rig) {
    List<NodeId> victims = rig.dice().shuffled(rig.workers());
    loseCheckpointsOf(rig, victims.get(0), 60 * SECOND);
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 400, 400), 40));
    rig.pass(12 * SECOND);
    if (rig.dice().chance(0.5)) {
      loseCheckpointsOf(rig, victims.get(1), 60 * SECOND);
    }
    rig.strike(Mishap.KILL, victims.get(0), 60 * SECOND);
    rig.pass(rig.dice().magnitude(2 * SECOND, 6 * SECOND));
    rig.strike(Mishap.KILL, victims.get(1), 60 * SECOND);
    rig.finish(query);
  }

  /** An epoch that undoes next to nothing must not make the query say that it has caught up. */
  static void interruptedByAnElection(Rig rig) {
    NodeId victim = rig.dice().pick(rig.workers());
    loseCheckpointsOf(rig, victim, 60 * SECOND);
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 400, 400), 100));
    rig.pass(12 * SECOND);
    double undone = rig.status(query).stages().getLast().seconds();
    rig.strike(Mishap.KILL, victim, 60 * SECOND);
    rig.pass(SECOND);
    rig.strike(Mishap.ELECTION, victim, 0);
    double reported = rig.finish(query).recoveries().getFirst().lostSeconds();
    rig.limit("share of the loss that is not reported", 1 - reported / undone, 0.3);
  }

  /** Facts that fire again only for the restored partitions join some that are new to all. */
  static void pastFactsThatHaveYetToFire(Rig rig) {
    String text =
        """
        .decl quick(vertex: number)
        .decl slow(vertex: number)
        .decl both(vertex: number) .output both
        quick(0). slow(0).
        quick(y), slow(y) :- both(0), y = range(1, 400).
        both(y) :- quick(y), slow(y).
        slow(k) :- slow(y), k = range(0, TRIES), k + y < 0.
        """;
    NodeId victim = rig.dice().pick(rig.workers());
    long untilCrash = rig.dice().magnitude(3 * SECOND, 10 * SECOND);
    loseCheckpointsOf(rig, victim, untilCrash + SECOND);
    long query = rig.submit(Jobs.laborious(text, Map.of(), 100));
    rig.pass(untilCrash);
    rig.strike(Mishap.KILL, victim, SECOND);
    rig.finish(query);
  }

  /** For this long, the pieces that the node sends never arrive. */
  private static void loseCheckpointsOf(Rig rig, NodeId node, long nanos) {
    long until = rig.timeline().now() + nanos;
    rig.network()
        .delay(frame ->
            frame.from().equals(node)
                    && rig.timeline().now() < until
                    && Pieces.in(frame).isPresent()
                ? 3600 * SECOND
                : 0);
  }
}
