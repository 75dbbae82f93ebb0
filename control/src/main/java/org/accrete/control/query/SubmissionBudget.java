package org.accrete.control.query;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;

/**
 * Bounds the bytes that queries put on the coordinators' heaps and into the log, and shares them
 * between analysts. A request that does not fit is told to try again, and a stage waits.
 */
final class SubmissionBudget {
  /** What may be on its way into the log at once, unless it is one submission or one stage. */
  private static final long UNCOMMITTED_BYTES = 2 << 20;

  /** Anything smaller never waits for larger things to be committed. */
  private static final long SMALL_BYTES = 16 << 10;

  /** Every node is sent all running stages, in one frame. */
  private static final long RUNNING_STAGE_BYTES = 24 << 20;

  private static final long BYTES_PER_COLUMN = 64;

  private final WorkingState workingState;
  private final long capacityBytes;
  private final Map<String, Long> bytesByAnalyst = new HashMap<>();
  private long uncommittedBytes;
  private long endedBytes;

  SubmissionBudget(WorkingState workingState, long memoryBytes) {
    this.workingState = workingState;
    capacityBytes = Math.clamp(memoryBytes / 25, 48L << 20, 512L << 20);
  }

  /** Counts again what each analyst's queries hold, ended or not, and their loads and receipts. */
  void recount(Collection<ActiveQuery> unfinished) {
    bytesByAnalyst.clear();
    for (SubmissionEntry each : workingState.state().all(SubmissionEntry.class)) {
      charge(each.caller().analyst(), workingState.state().recordBytes(each.query()));
    }
    endedBytes =
        total()
            - unfinished.stream()
                .mapToLong(query -> workingState.state().recordBytes(query.id()))
                .sum();
    for (RequestReceipt receipt : workingState.state().all(RequestReceipt.class)) {
      charge(receipt.analyst(), receipt.heapBytes());
    }
    for (LoadEntry load : workingState.state().all(LoadEntry.class)) {
      charge(
          load.caller().analyst(),
          load.request().relations().stream()
              .flatMap(schema -> schema.columns().stream())
              .mapToLong(column -> BYTES_PER_COLUMN + column.length())
              .sum());
    }
    unfinished.forEach(query -> charge(query.analyst(), query.compiledBytes()));
  }

  /**
   * Has the analyst who holds most free whatever is kept of ended queries beyond half the capacity.
   */
  void reclaim(ObjLongConsumer<String> free) {
    long excess = endedBytes - capacityBytes / 2;
    if (excess > 0) {
      bytesByAnalyst.keySet().stream()
          .sorted()
          .max(Comparator.comparingLong(this::held))
          .ifPresent(analyst -> free.accept(analyst, excess));
    }
  }

  void charge(String analyst, long bytes) {
    bytesByAnalyst.merge(analyst, bytes, Long::sum);
  }

  /** Refuses a submission or a load unless its analyst may hold more. */
  void checkRoom(String analyst) {
    if (!FairShare.allows(held(analyst), total(), capacityBytes)) {
      throw Refusal.unavailable(
          ("your recent requests, with their programs and facts, take %d MiB on the coordinators;"
                  + " wait a minute, drop some queries, or load the facts into a data set")
              .formatted(held(analyst) >> 20));
    }
  }

  /** Whether a stage with a plan of this size may run beside the others. */
  static boolean hasRoomForStage(String analyst, long planBytes, Collection<ActiveQuery> queries) {
    long own = 0;
    long total = planBytes;
    for (ActiveQuery query : queries) {
      own += query.analyst().equals(analyst) ? query.stageBytes : 0;
      total += query.stageBytes;
    }
    return planBytes < SMALL_BYTES || FairShare.allows(own, total, RUNNING_STAGE_BYTES);
  }

  /** Whether so many bytes may enter the log now. If so, they count until the next commit. */
  boolean tryReserveLog(long bytes) {
    if (bytes < SMALL_BYTES) {
      return true;
    } else if (uncommittedBytes > 0 && uncommittedBytes + bytes > UNCOMMITTED_BYTES) {
      return false;
    }
    uncommittedBytes += bytes;
    workingState.afterCommit(() -> uncommittedBytes -= bytes);
    return true;
  }

  private long held(String analyst) {
    return bytesByAnalyst.getOrDefault(analyst, 0L);
  }

  private long total() {
    return bytesByAnalyst.values().stream().mapToLong(Long::longValue).sum();
  }
}
