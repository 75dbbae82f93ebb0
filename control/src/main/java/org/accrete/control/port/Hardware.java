package org.accrete.control.port;

import java.util.concurrent.CompletableFuture;
import org.accrete.core.time.ProcessorUse;

/** The seam to what a node can measure of its processors and its disk. It never blocks. */
public interface Hardware {
  /**
   * Totals since the node started.
   *
   * @param wantedNanos for how long its threads have had work in hand, or were kept from waking
   * @param usedNanos the processor time that they got, at the processors' full clock rate
   */
  record ProcessorTime(long wantedNanos, long usedNanos) {}

  /**
   * Three totals since the node started, and then the calls that are under way.
   *
   * @param busyNanos for how long at least one call has been under way
   * @param bytes what the finished calls have written, synced or read
   * @param pagedBytes what the system has moved for mapped files
   */
  record DiskActivity(
      long busyNanos, long bytes, long pagedBytes, long oldestCallNanos, long largestCallBytes) {}

  ProcessorTime processorTime();

  /** Where the processors' time has gone. Calls come from one thread at a time. */
  default ProcessorUse processorUse() {
    ProcessorTime time = processorTime();
    return ProcessorUse.ofComputing(time.wantedNanos(), time.usedNanos());
  }

  /** For how long no thread of the process has run, in pauses that a person would notice. */
  long pausedNanos();

  DiskActivity diskActivity();

  /** Keeps a thread for each worker busy for so long, and gives their speed, from 0 to 1. */
  CompletableFuture<Double> testProcessors(long nanos);
}
