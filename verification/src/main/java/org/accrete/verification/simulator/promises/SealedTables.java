package org.accrete.verification.simulator.promises;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.wire.StoredCodec;

/** Reads in the coordinators' log which tables a query sealed, by their full names. */
final class SealedTables {
  /** A stage's id is that of its first table. */
  private final NavigableMap<Long, Long> firstEpochByStage = new TreeMap<>(Map.of(0L, 0L));

  private final Map<String, Long> firstTableByName = new HashMap<>();
  private boolean repeats;

  private SealedTables() {}

  /** False only if the log shows that no name was sealed by stages that began in two epochs. */
  static boolean mayRepeatAfterARecovery(List<byte[]> log, long query) {
    SealedTables seen = new SealedTables();
    for (byte[] bytes : log) {
      LogEntry entry = StoredCodec.decode(LogEntry.class, bytes);
      seen.repeats |= !entry.pieces().isEmpty();
      for (CatalogueEntry put : entry.edits().puts()) {
        if (put instanceof RunningStage stage && stage.query() == query) {
          seen.firstEpochByStage.put(stage.id(), stage.rewinds().getFirst().epoch());
        } else if (put instanceof SealedWork work && work.query() == query) {
          work.tables().forEach(seen::note);
        }
      }
    }
    return seen.repeats || seen.firstTableByName.isEmpty();
  }

  private void note(String name, long table) {
    repeats |= epochOf(firstTableByName.computeIfAbsent(name, _ -> table)) != epochOf(table);
  }

  private long epochOf(long table) {
    return firstEpochByStage.floorEntry(table).getValue();
  }
}
