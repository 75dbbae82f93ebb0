package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.FaultType;

/** Faults that several drills inject in the same way. */
final class DrillFaults {
  private DrillFaults() {}

  /** Kills or pauses any node, or cuts its power, and waits until that is over. */
  static void injectAny(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    FaultType fault = random.oneOf(FaultType.KILL, FaultType.POWER_CUT, FaultType.PAUSE);
    long nanos = fault == FaultType.PAUSE ? DrillCluster.EVICTING_PAUSE : 2 * SECOND;
    cluster.inject(fault, random.pick(cluster.nodes()), nanos);
    cluster.advance(nanos + SECOND);
  }

  /**
   * Times the query once its indexes exist, and runs it again with a power cut between two
   * percentages of that time. The cut may cost a minute.
   */
  static void crashLate(DrillCluster cluster, long first, int leastSeconds, int from, int to) {
    cluster.finish(first);
    double undisturbed = cluster.finish(cluster.submitAgain(first)).seconds();
    cluster.assertAtMost("seconds that the query is too short", leastSeconds - undisturbed, 0);
    long query = cluster.submitAgain(first);
    cluster.advance(((long) (undisturbed * SECOND)) * cluster.random().between(from, to) / 100);
    cluster.inject(FaultType.POWER_CUT, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, 60);
  }
}
