package org.accrete.runtime.progress.termination;

/**
 * What one wave saw of some workers. Each puts all its buffered rows in batches before it answers,
 * so all unfinished work shows either as a worker that is not idle or as a batch not yet received.
 *
 * @param idle nothing is pending or half fired
 * @param all every batch of the epoch
 * @param older the batches of generations before the wave's
 */
public record WorkerActivity(boolean idle, BatchCounts all, BatchCounts older) {
  public static final WorkerActivity NONE =
      new WorkerActivity(true, BatchCounts.ZERO, BatchCounts.ZERO);

  public WorkerActivity plus(WorkerActivity other) {
    return new WorkerActivity(idle && other.idle, all.plus(other.all), older.plus(other.older));
  }
}
