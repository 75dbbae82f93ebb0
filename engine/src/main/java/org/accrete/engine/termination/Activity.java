package org.accrete.engine.termination;

/**
 * What one wave saw of some workers. Each sends whatever it has buffered before it answers, so all
 * unfinished work shows either as a worker that is not idle or as a batch not yet received.
 *
 * @param idle nothing is pending or half fired
 * @param all every batch of the epoch
 * @param older the batches of generations before the wave's
 */
public record Activity(boolean idle, Tally all, Tally older) {
  public static final Activity NONE = new Activity(true, Tally.ZERO, Tally.ZERO);

  public Activity plus(Activity other) {
    return new Activity(idle && other.idle, all.plus(other.all), older.plus(other.older));
  }
}
