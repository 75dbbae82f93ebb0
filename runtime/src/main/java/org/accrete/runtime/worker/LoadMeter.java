package org.accrete.runtime.worker;

import java.util.List;
import org.accrete.runtime.port.WorkerLoad;

/** Keeps one worker's {@link WorkerLoad}. A step lasts until the next one begins. */
final class LoadMeter {
  private long steppedNanos;
  private boolean worked;
  private long rows;
  private long busyNanos;
  private long rowNanos;
  private long squaredRows;
  private long steps;

  void beginStep(long nowNanos) {
    if (worked) {
      busyNanos += nowNanos - steppedNanos;
      rowNanos += rows * (nowNanos - steppedNanos);
      squaredRows += rows * rows;
      steps += rows > 0 ? 1 : 0;
    }
    steppedNanos = nowNanos;
    worked = false;
  }

  /** The step did so much work, of which so much was evaluation. */
  void worked(int work, long evaluatedRows) {
    worked = true;
    rows = evaluatedRows >= work ? work : 0;
  }

  WorkerLoad read(long epoch, List<Integer> partitions) {
    return new WorkerLoad(epoch, partitions, steppedNanos, busyNanos, rowNanos, squaredRows, steps);
  }
}
