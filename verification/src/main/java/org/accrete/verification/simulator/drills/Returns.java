package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Service;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.Mishap;
import org.accrete.verification.simulator.Rig;
import org.accrete.verification.simulator.world.Bottleneck;

/** Nodes that come back. */
final class Returns {
  private Returns() {}

  /** Its peers' connections to its last life must not trouble a later query. */
  static void afterAPowerCut(Rig rig) {
    Example job = Jobs.paths(Jobs.tree(rig.dice(), 200, 50), 1);
    rig.finish(rig.submit(job));
    rig.strike(Mishap.POWER_CUT, rig.dice().pick(rig.workers()), 5 * SECOND);
    rig.pass(10 * SECOND);
    rig.settle();
    rig.limit("recoveries of a later query", rig.finish(rig.submit(job)).recoveries().size(), 0);
  }

  /** It is evicted and admitted again during one step of its worker, which holds symbols. */
  static void beforeItsWorkerNotices(Rig rig) {
    String text =
        Jobs.EDGES
            + """
            .decl named(vertex: symbol, min length: number) .output named
            named("0", 0).
            named(to_string(y), d + w + k) :- named(x, d), edge(to_number(x), y, w), k = range(0, TRIES).
            """;
    long query =
        rig.submit(Jobs.laborious(text, Map.of("edge", Jobs.tree(rig.dice(), 400, 400)), 60));
    for (int pauses = 0; pauses < 3; pauses++) {
      rig.pass(8 * SECOND);
      rig.strike(Mishap.PAUSE, rig.dice().pick(rig.workers()), 4 * SECOND);
    }
    rig.finish(query);
  }

  /** Its share must not wait for another's, which is never copied, nor for the faults to end. */
  static void besideASlowNode(Rig rig) {
    rig.finish(rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 300, 50), 1)));
    List<NodeId> workers = rig.dice().shuffled(rig.workers());
    NodeId sound = workers.get(0);
    NodeId slow = workers.get(1);
    rig.network().delay(new Bottleneck(rig.timeline(), slow, Traffic.PARTS, 1)::delay);
    rig.strike(Mishap.EMPTY_DISK, slow, 5 * SECOND);
    rig.pass(8 * SECOND);
    rig.strike(Mishap.KILL, sound, 3 * SECOND);
    rig.pass(5 * SECOND);
    for (int idle = 0; !ownsAnything(rig, sound); idle += 15) {
      rig.limit("seconds that a node is back and idle", idle, 90);
      rig.strike(Mishap.KILL, workers.get(2), SECOND);
      rig.pass(15 * SECOND);
    }
  }

  static boolean ownsAnything(Rig rig, NodeId node) {
    return rig.ask(Service::cluster).nodes().stream()
        .anyMatch(each -> each.id().equals(node) && !each.owned().isEmpty());
  }
}
