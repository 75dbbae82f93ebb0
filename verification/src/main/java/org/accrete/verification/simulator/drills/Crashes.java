package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.QueryStatus;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.Mishap;
import org.accrete.verification.simulator.Rig;

/** Promise 4, on stages that last minutes. */
final class Crashes {
  private static final double MINUTE = 60;

  private Crashes() {}

  static void lateInALongStage(Rig rig) {
    strikeLate(rig, () -> rig.dice().oneOf(Mishap.KILL, Mishap.POWER_CUT));
  }

  /** Only what was synced is left of the checkpoints. */
  static void ofEveryMachine(Rig rig) {
    strikeLate(rig, () -> Mishap.BLACKOUT);
  }

  /** The cost is not taken from the cluster's word, but from the same query without the crash. */
  private static void strikeLate(Rig rig, Supplier<Mishap> mishap) {
    Example job = Jobs.paths(Jobs.tree(rig.dice(), 800, 60), 120);
    double undisturbed = rig.finish(rig.submit(job)).seconds();
    rig.limit("seconds that the query is too short to tell", 2 * MINUTE - undisturbed, 0);

    long startNanos = rig.timeline().now();
    long query = rig.submit(job);
    rig.pass((long) (0.85 * undisturbed * SECOND));
    rig.strike(mishap.get(), rig.dice().pick(rig.workers()), 5 * SECOND);
    rig.limit("seconds that the crash cost", rig.finish(query).seconds() - undisturbed, MINUTE);
    // The cluster's own clock may miss some time if all its coordinators restart.
    double waited = (double) (rig.timeline().now() - startNanos) / SECOND;
    rig.limit("seconds more that the analyst waited", waited - undisturbed, MINUTE);
  }

  /** The node that stood in for it has only a checkpoint from before it did. */
  static void justAfterAHandover(Rig rig) {
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 800, 60), 300));
    NodeId victim = rig.dice().pick(rig.workers());
    rig.pass(10 * SECOND);
    rig.strike(Mishap.KILL, victim, 120 * SECOND);
    rig.pass(119 * SECOND);
    for (int look = 0; look < 600 && !Returns.ownsAnything(rig, victim); look++) {
      rig.pass(SECOND / 10);
    }
    rig.limit(
        "nodes that did not get their share back", Returns.ownsAnything(rig, victim) ? 0 : 1, 0);
    rig.pass(SECOND / 5);
    rig.strike(Mishap.KILL, victim, 3 * SECOND);
    rig.limit("seconds lost to one crash", mostLost(rig.finish(query)), MINUTE);
  }

  /** The new process becomes its old partitions' backup, and has no checkpoint of them yet. */
  static void overBeforeTheEviction(Rig rig) {
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 800, 60), 300));
    rig.pass(150 * SECOND);
    rig.strike(Mishap.KILL, rig.dice().pick(rig.workers()), SECOND / 1000);
    rig.finish(query);
  }

  /** One vertex's edges take longer than the time from one crash to the next. */
  static void throughoutALongFiring(Rig rig) {
    crashThroughout(rig, Jobs.paths(Jobs.star(200), 100), rig.workers(), Mishap.KILL);
  }

  /** Leaders crash too, while an index is built and while rows pass through an exchange. */
  static void throughoutAQuery(Rig rig) {
    String text =
        Jobs.EDGES
            + """
            .decl leap(vertex: number, min length: number) .output leap
            leap(0, 0).
            leap(y, w) :- edge(0, y, w).
            leap(z, d + v + w + k) :- leap(x, d), edge(x, y, v), edge(y, z, w), k = range(0, TRIES).
            """;
    Example job = Jobs.laborious(text, Map.of("edge", Jobs.tree(rig.dice(), 4_000, 2_000)), 10);
    crashThroughout(rig, job, rig.nodes(), Mishap.KILL, Mishap.POWER_CUT);
  }

  /** More than is promised is lost here, but the query must own up to it. */
  static void ofBothHolders(Rig rig) {
    String text =
        """
        .decl edge(from: number, to: number)
        edge(x / 2, x) :- x = range(1, 400).
        .decl depth(vertex: number, min steps: number) .output depth
        depth(0, 0).
        depth(y, d + 1 + k) :- depth(x, d), edge(x, y), k = range(0, TRIES).
        """;
    long query = rig.submit(Jobs.laborious(text, Map.of(), 200));
    rig.pass(30 * SECOND);
    double undone = rig.status(query).stages().getLast().seconds();
    rig.twoHolders().forEach(holder -> rig.strike(Mishap.EMPTY_DISK, holder, SECOND));
    rig.limit("seconds lost and not reported", undone - mostLost(rig.finish(query)), 0);
  }

  private static void crashThroughout(Rig rig, Example job, List<NodeId> among, Mishap... kinds) {
    long query = rig.submit(job);
    int crashes = 0;
    for (rig.pass(15 * SECOND); !rig.status(query).state().ended(); rig.pass(15 * SECOND)) {
      rig.limit("crashes before the query ends", ++crashes, 20);
      rig.strike(rig.dice().oneOf(kinds), rig.dice().pick(among), 3 * SECOND);
    }
    rig.limit("seconds lost to one crash", mostLost(rig.finish(query)), MINUTE);
  }

  private static double mostLost(QueryStatus status) {
    return status.recoveries().stream()
        .mapToDouble(QueryStatus.Recovery::lostSeconds)
        .max()
        .orElse(0);
  }
}
