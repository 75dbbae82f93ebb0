package org.accrete.control.query;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;

/**
 * Bounds the bytes that queries put on the coordinators' heaps, and shares them between analysts. A
 * request that does not fit is told to try again, and a stage waits.
 */
final class SubmissionBudget {

  /** Every node is sent all running stages, in one frame. */
  private static final long RUNNING_STAGE_BYTES = 24 << 20;

  private static final long BYTES_PER_COLUMN = 64;

  private final WorkingState workingState;

  private final Map<String, Long> bytesByAnalyst = new HashMap<>();

  private long endedBytes;

  SubmissionBudget(WorkingState workingState) {
    this.workingState = workingState;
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
    long excess = endedBytes - capacityBytes() / 2;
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

  /**
   * Refuses a submission or a load unless its analyst may hold so many bytes more. However large it
   * is, it must leave some room, or it would shut out everybody else.
   */
  void checkRoom(String analyst, long bytes) {
    if (bytes > capacityBytes() / 2) {
      throw Refusal.badRequest(
          ("the program's rules and facts take %d MiB on the coordinators, where one query may have"
               + " %d; give each `;` group a relation of its own, and load facts into a data set")
              .formatted(bytes >> 20, (capacityBytes() / 2) >> 20));
    } else if (!FairShare.allows(held(analyst) + bytes / 4, total() + bytes, capacityBytes())) {
      throw Refusal.unavailable(
          ("your recent requests, with their programs and facts, take %d MiB on the coordinators;"
                  + " wait a minute, drop some queries, or load the facts into a data set")
              .formatted(held(analyst) >> 20));
    }
  }

  /** Whether a stage with a plan of this size may run beside the others. */
  boolean hasRoomForStage(String analyst, long planBytes, Collection<ActiveQuery> queries) {
    long own = 0;
    long total = planBytes;
    for (ActiveQuery query : queries) {
      own += query.analyst().equals(analyst) ? query.stageBytes : 0;
      total += query.stageBytes;
    }
    return planBytes < WorkingState.SMALL_BYTES
        || FairShare.allows(own, total, Math.min(RUNNING_STAGE_BYTES, capacityBytes() / 2));
  }

  /**
   * Refuses a request that the coordinators could not copy as often as they must, about ten times.
   */
  void checkSize(QueryRequest request) {
    long mostBytes = capacityBytes() / 6;
    if (request.bytes() > mostBytes) {
      throw Refusal.badRequest(
          "on nodes of this --memory, a query's program and facts may take %d MiB; load larger relations into a data set"
              .formatted(mostBytes >> 20));
    }
  }

  private long capacityBytes() {
    return workingState.state().view().catalogueBytes();
  }

  private long held(String analyst) {
    return bytesByAnalyst.getOrDefault(analyst, 0L);
  }

  private long total() {
    return bytesByAnalyst.values().stream().mapToLong(Long::longValue).sum();
  }
}
