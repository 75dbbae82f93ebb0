package org.accrete.control.data;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;

/**
 * Shares the disks between analysts' data sets and answers, which stay until they are dropped.
 * Unlike a running query's tables, the leader cannot take that space back. The operator is exempt.
 */
public final class DiskShares {
  private static final long RECOUNT_MILLIS = 1_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  /** By analyst, with all copies. Open loads count as data sets. */
  private final Map<String, Long> datasetBytes = new TreeMap<>();

  private final Map<String, Long> answerBytes = new TreeMap<>();
  private long capacityBytes;
  private long recountAtMillis;

  DiskShares(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  /** Refuses a load or a {@code --save-as} of an analyst whose data sets take their share. */
  public void checkRoomToStore(Caller caller) {
    check(caller, datasetBytes, "data sets");
  }

  /** Refuses a query of an analyst whose answers take their share. */
  public void checkRoomForAnswer(Caller caller) {
    check(caller, answerBytes, "answers");
  }

  void chargeBlock(String analyst, Part part) {
    datasetBytes.merge(analyst, part.bytes() * state.view().irreplaceableCopies(), Long::sum);
  }

  /** Counts again before it refuses, since something may just have been dropped. */
  private void check(Caller caller, Map<String, Long> holdings, String what) {
    if (caller.operator()) {
      return;
    } else if (workingState.millis() >= recountAtMillis || isOverShare(caller, holdings)) {
      recount();
    }
    if (isOverShare(caller, holdings)) {
      throw Refusal.failed(
          "the disks are full for you: your %s take %d MiB of them, which is your share; drop some, or add nodes"
              .formatted(what, holdings.getOrDefault(caller.analyst(), 0L) >> 20));
    }
  }

  /** An analyst who holds little is left to what the disks themselves allow. */
  private boolean isOverShare(Caller caller, Map<String, Long> holdings) {
    long own = holdings.getOrDefault(caller.analyst(), 0L);
    long total =
        Stream.of(datasetBytes, answerBytes)
            .flatMap(each -> each.values().stream())
            .mapToLong(Long::longValue)
            .sum();
    return own > capacityBytes / 100 && !FairShare.allows(own, total, capacityBytes);
  }

  private void recount() {
    recountAtMillis = workingState.millis() + RECOUNT_MILLIS;
    capacityBytes =
        state.view().liveIds().stream()
            .mapToLong(
                node -> replicaTracker.disk(node).orElse(DiskUsage.UNLIMITED).capacityBytes())
            .sum();
    datasetBytes.clear();
    answerBytes.clear();
    Set<Long> counted = new HashSet<>();
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      datasetBytes.merge(dataset.owner(), newBytes(dataset.tables(), counted), Long::sum);
    }
    for (LoadEntry load : state.all(LoadEntry.class)) {
      String analyst = load.caller().analyst();
      if (load.phase() == LoadEntry.Phase.CLOSING) {
        datasetBytes.merge(analyst, newBytes(load.tables(), counted), Long::sum);
      } else {
        load.tables()
            .forEach(table ->
                state
                    .all(LoadedBlock.class, table)
                    .forEach(block -> chargeBlock(analyst, block.part())));
      }
    }
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      String analyst = state.get(SubmissionEntry.class, outcome.query()).caller().analyst();
      long sharedBytes =
          outcome.slices().mapToLong(slice -> slice.extent().bytes()).sum() * state.view().copies();
      answerBytes.merge(
          analyst, sharedBytes + newBytes(outcome.answers().values(), counted), Long::sum);
    }
  }

  private long newBytes(Collection<Long> tables, Set<Long> counted) {
    long bytes = 0;
    for (long table : tables) {
      if (state.hasTable(table) && counted.add(table)) {
        bytes += state.parts(table).stream().mapToLong(Part::bytes).sum() * state.copiesOf(table);
      }
    }
    return bytes;
  }
}
