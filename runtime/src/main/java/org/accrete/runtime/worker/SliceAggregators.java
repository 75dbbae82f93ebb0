package org.accrete.runtime.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Reservation;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.exchange.Outbox;
import org.accrete.runtime.operator.Accumulation;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PipelineCounters;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.schedule.SliceAggregator;
import org.accrete.runtime.schedule.SliceLimits;
import org.accrete.runtime.state.ScratchBuffers;

/**
 * Keeps one worker's {@link SliceAggregator}s from epoch to epoch, so that a fault elsewhere does
 * not cost it the slices that it is working on.
 */
final class SliceAggregators implements AutoCloseable {
  /** One may aggregate while another waits for credit. More would only take heap. */
  private static final int MOST_OPEN = 2;

  private final WorkerContext context;
  private final ScratchBuffers scratch;
  private final PipelineCounters counters;
  private final Reservation room;
  private final HeapBudget.Account heap;
  private final List<SliceAggregator> aggregators = new ArrayList<>();
  private List<Partition> owned = List.of();
  private long heapBytes;

  SliceAggregators(
      WorkerContext context,
      ScratchBuffers scratch,
      PipelineCounters counters,
      HeapBudget.Account heap) {
    this.context = context;
    this.scratch = scratch;
    this.counters = counters;
    this.heap = heap;
    room = scratch.memory.reserve();
  }

  /**
   * The partitions have undergone the epoch's rewind. Gives the last generation before work began
   * on a slice that has been lost or dropped. Checkpoints go on beside a slice, so that may be long
   * before the rewind's point.
   */
  int beginEpoch(StageAssignment assignment, List<Partition> partitions) {
    List<Partition> concerned = Stream.concat(owned.stream(), partitions.stream()).toList();
    // Operators keep arrays in the partitions that they have run in.
    if (!partitions.containsAll(owned)) {
      close();
    }
    owned = partitions;
    if (aggregators.isEmpty()) {
      assignment
          .fragmentedPlan
          .accumulations()
          .forEach(each -> aggregators.add(open(each, assignment)));
    }
    aggregators.forEach(each -> each.beginEpoch(partitions, assignment.order));
    return aggregators.stream()
        .flatMapToInt(each -> concerned.stream().mapToInt(each::writeOffLostSlice))
        .reduce(Generation.EVERYTHING, Math::min);
  }

  /** As {@link SliceAggregator#run}, for one aggregate after another. */
  int run(int budgetRows, List<Partition> among, Outbox outbox) {
    int work = 0;
    for (int at = 0, open = 0; at < aggregators.size() && open < MOST_OPEN; at++) {
      work += aggregators.get(at).run(budgetRows - work, among, outbox);
      open += aggregators.get(at).isOpen() ? 1 : 0;
    }
    return work;
  }

  void makeRoom() {
    aggregators.forEach(SliceAggregator::makeRoom);
  }

  long fired() {
    return aggregators.stream().mapToLong(SliceAggregator::fired).sum();
  }

  long spareBytes() {
    return aggregators.stream().mapToLong(SliceAggregator::spareBytes).sum();
  }

  private SliceAggregator open(Accumulation accumulation, StageAssignment assignment) {
    return new SliceAggregator(
        accumulation,
        assignment.orders.placement().size(),
        (fragment, sink, window) ->
            new OperatorChain(
                assignment.order.plan(),
                fragment,
                scratch.vectorRows(),
                sink,
                assignment.symbols,
                counters,
                this::chargeHeap,
                window),
        scratch,
        SliceLimits.of(context.limits()),
        room,
        this::chargeHeap,
        context.scheduler()::nanos);
  }

  private void chargeHeap(long bytes) {
    heapBytes += bytes;
    heap.charge(bytes);
  }

  @Override
  public void close() {
    aggregators.forEach(SliceAggregator::close);
    aggregators.clear();
    heap.release(heapBytes);
    heapBytes = 0;
  }
}
