package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.RunningStage;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** One analyst asks for too much, while another's query must go on. */
final class HostileDrills {
  private static final Caller HOSTILE = new Caller("eve", false);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "ENDLESS_QUERIES",
              DrillSettings.slow(4),
              HostileDrills::endlessQueriesTakeEveryPlace));

  private HostileDrills() {}

  /** More endless queries than there are places, and then the leader is lost. */
  static void endlessQueriesTakeEveryPlace(DrillCluster cluster) {
    List<Long> endless = new ArrayList<>();
    for (int i = 0; i < 34; i++) {
      QueryRequest request =
          new QueryRequest(
              "hostile" + i,
              Example.FILE,
              Example.endless().text(),
              Optional.empty(),
              Map.of(),
              Optional.empty(),
              0,
              0);
      endless.add(cluster.ask(service -> service.submit(HOSTILE, request)).id());
    }
    cluster.advance(12 * SECOND);
    Example modest = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 30, 30), 1);
    cluster.finish(cluster.submit(modest));
    cluster.inject(FaultType.KILL, cluster.state().epoch().leader(), 30 * SECOND);
    cluster.finish(cluster.submit(modest));
    endless.forEach(query -> cluster.ask(service -> service.cancel(HOSTILE, query)));
    cluster.assertAtMost(
        "stages after all were cancelled", cluster.state().count(RunningStage.class), 0);
  }
}
