package org.accrete.control.query;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.QueryReport;
import org.accrete.core.query.QueryState;
import org.accrete.core.time.Activity;
import org.accrete.core.time.Phase;
import org.accrete.core.time.WorkPhases;

/** Cuts a query's life into phases: its stages, their seals, and the time around them. */
final class QueryPhases {
  /** A shorter seal or gap counts with its stage, as does one under a hundredth of the query. */
  private static final long SHORTEST_MILLIS = 100;

  private final List<Phase> phases = new ArrayList<>();
  private final long shortestMillis;
  private long untilMillis;

  private QueryPhases(long totalMillis) {
    shortestMillis = Math.max(SHORTEST_MILLIS, totalMillis / 100);
  }

  static WorkPhases of(QueryReport query, double ageSeconds) {
    long totalMillis = millis(query.seconds());
    QueryPhases cut = new QueryPhases(totalMillis);
    // Lost parts are rebuilt during another stage, and count with that.
    query.stagesByStart().forEach(cut::add);
    if (query.stages().isEmpty()) {
      cut.add("queueing and planning", totalMillis, Activity.WAITING_FOR_WORK);
    } else if (totalMillis - cut.untilMillis < cut.shortestMillis && !cut.phases.isEmpty()) {
      Phase last = cut.phases.removeLast();
      cut.untilMillis = last.fromMillis();
      cut.add(last.title(), totalMillis, last.waitsFor());
    } else if (query.state() == QueryState.COMPLETE) {
      cut.add("the answer's last copies", totalMillis, Activity.WAITING_FOR_COPY);
    } else {
      cut.add("after the last stage", totalMillis, Activity.WAITING_FOR_WORK);
    }
    return WorkPhases.of(millis(ageSeconds), cut.phases);
  }

  private void add(QueryReport.Stage stage) {
    long fromMillis = millis(stage.atSeconds());
    long toMillis = millis(stage.atSeconds() + stage.seconds());
    if (phases.isEmpty()) {
      add("queueing and planning", fromMillis, Activity.WAITING_FOR_WORK);
    } else if (fromMillis - untilMillis >= shortestMillis) {
      add("between stages", fromMillis, Activity.WAITING_FOR_WORK);
    }
    long sealingMillis = millis(stage.sealingSeconds());
    if (sealingMillis >= shortestMillis) {
      add(stage.title(), toMillis - sealingMillis, Activity.WAITING_FOR_WORK);
      add("sealing " + stage.title(), toMillis, Activity.WAITING_FOR_WORK);
    } else {
      add(stage.title(), toMillis, Activity.WAITING_FOR_WORK);
    }
  }

  private void add(String title, long toMillis, Activity waitsFor) {
    if (toMillis > untilMillis) {
      phases.add(new Phase(title, untilMillis, toMillis, waitsFor));
      untilMillis = toMillis;
    }
  }

  private static long millis(double seconds) {
    return Math.round(1000 * seconds);
  }
}
