package org.accrete.runtime.recovery;

/** How much of a worker's recent work went into whole checkpoints for new backups. */
public final class CopyingShare {
  /** How much the latest step counts, against all before it. */
  private static final double WEIGHT = 0.25;

  private double share;

  /** Notes a step. One in which firing waited for such a checkpoint is lost whole. */
  public void note(int copyingWork, int allWork, boolean waited) {
    double latest = waited ? 1 : (double) copyingWork / Math.max(1, allWork);
    share += WEIGHT * (latest - share);
  }

  public int percent() {
    return (int) Math.round(100 * share);
  }
}
