package org.accrete.verification.simulator.drills;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.base.world.Network.Traffic;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.Rig;
import org.accrete.verification.simulator.world.Bottleneck;

/** Work, queues and packets that must stay in proportion to what a query needs. */
final class Waste {
  private Waste() {}

  /** One count rises once for each step along a path, and a rule only tests it. */
  static void joinsBehindACount(Rig rig) {
    int vertices = 100;
    String rules =
        """
        .decl reached(vertex: number)
        .decl votes(group: number, count voter: number)
        .decl chosen(vertex: number) .output chosen
        reached(0).
        reached(y) :- reached(x), edge(x, y, _), x > 0.
        reached(1) :- reached(0).
        votes(0, x) :- reached(x).
        chosen(y) :- votes(x, n), n >= 2, edge(x, y, _).
        reached(0) :- chosen(_).
        """;
    List<List<Value>> edges = new ArrayList<>(Jobs.tree(rig.dice(), vertices, 1));
    edges.addAll(Jobs.star(vertices));
    long joined = rig.finish(rig.submit(Jobs.over(edges, rules))).tuplesJoined();
    rig.limit("tuples joined for each edge", (double) joined / edges.size(), 3);
  }

  /** A piece takes seconds to reach one follower, so its owners hear nothing for long. */
  static void checkpointsForASlowFollower(Rig rig) {
    Bottleneck slow =
        new Bottleneck(rig.timeline(), rig.workers().getFirst(), Traffic.CHECKPOINTS, 100);
    rig.network().delay(slow::delay);
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 1_000, 1_000), 20));
    int recoveries = rig.finish(query).recoveries().size();
    rig.limit("bytes that wait for the follower", slow.mostQueuedBytes(), 8_000);
    rig.limit("recoveries with no fault", recoveries, 0);
  }

  /** Busy workers each have a few rows for every node, and waves are too slow to flush them. */
  static void packetsAmongManyNodes(Rig rig) {
    long[] packets = {0};
    rig.network().watch(frame -> packets[0] += frame.traffic() == Traffic.FACTS ? 1 : 0);
    String text =
        """
        .decl least(vertex: number, min tries: number) .output least
        least(x, 0) :- x = range(0, 1000).
        least((x * 31 + k) % 1000, n + 1 + k) :- least(x, n), k = range(0, TRIES), k % 20 = 0.
        """;
    rig.finish(rig.submit(Jobs.laborious(text, Map.of(), 400)));
    rig.limit("packets of facts", packets[0], 6_000);
  }
}
