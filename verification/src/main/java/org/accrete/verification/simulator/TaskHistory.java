package org.accrete.verification.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.wire.StoredCodec;

/**
 * What the coordinators' log says of the stages that ran as tasks.
 *
 * @param begun how many did
 * @param givenUp how many of those began again on the exchange
 */
public record TaskHistory(int begun, int givenUp) {
  static TaskHistory of(List<byte[]> log) {
    Map<Long, RunningStage> last = new HashMap<>();
    int begun = 0;
    int givenUp = 0;
    for (byte[] bytes : log) {
      for (CatalogueEntry put : StoredCodec.decode(LogEntry.class, bytes).edits().puts()) {
        if (put instanceof RunningStage stage) {
          RunningStage before = last.put(stage.query(), stage);
          if (stage.plan().runsAsTasks()) {
            begun += before == null || before.id() != stage.id() ? 1 : 0;
          } else if (before != null && before.plan().title().equals(stage.plan().title())) {
            givenUp += before.plan().runsAsTasks() ? 1 : 0;
          }
        }
      }
    }
    return new TaskHistory(begun, givenUp);
  }
}
