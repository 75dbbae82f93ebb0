package org.accrete.runtime.schedule;

import java.util.List;
import java.util.function.LongConsumer;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.operator.Accumulation;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.ScanWindow;
import org.accrete.runtime.partition.Partition;

/** The window and the operators of an {@link Accumulation}, which take most of its heap. */
final class SliceScan {
  final ScanWindow window;
  private final List<OperatorChain> chains;
  private final int vectorRows;
  private int windowRows;

  /** How many of the window's vectors have been started, counting each for every chain. */
  private int started;

  SliceScan(
      Accumulation accumulation,
      SliceAggregator.Chains factory,
      RowSender sink,
      int vectorRows,
      LongConsumer heap) {
    this.vectorRows = vectorRows;
    window = new ScanWindow(accumulation.table(), accumulation.columnsRead(), vectorRows, heap);
    chains = accumulation.fragments().stream().map(each -> factory.of(each, sink, window)).toList();
  }

  OperatorChain lastStarted() {
    return chains.get(Math.floorMod(started - 1, chains.size()));
  }

  /** Gives the next chain its next vector, unless all have had the whole window. */
  boolean startNext(Partition where) {
    int from = started / chains.size() * vectorRows;
    if (from < windowRows) {
      int count = Math.min(vectorRows, windowRows - from);
      chains.get(started++ % chains.size()).startInWindow(from, count, where);
    }
    return from < windowRows;
  }

  /** The fraction of the window's first key that has been begun. Only that key can be large. */
  double begunOfFirstKey() {
    return Math.min(
        1, (double) Math.ceilDiv(started, chains.size()) * vectorRows / window.rowsOfFirstKey());
  }

  /** As {@link ScanWindow#next}. */
  int nextWindow() {
    started = 0;
    windowRows = window.next();
    return windowRows;
  }

  /** Gives back the heap that it was charged. It must not be used again. */
  void release() {
    chains.forEach(OperatorChain::release);
    window.release();
  }
}
