package org.accrete.runtime.progress;

/**
 * How far the slowest of some workers has got through its input in this epoch.
 *
 * @param fractionDone of the facts that it has to fire
 * @param firingNanos how long firing all of them will have taken, at the pace so far
 */
public record PassProgress(double fractionDone, long firingNanos) {
  public static final PassProgress NONE = new PassProgress(1, 0);

  public static PassProgress of(long fired, long pending, long firingNanosSoFar) {
    double fraction = (fired + 1.0) / (fired + 1.0 + pending);
    return new PassProgress(fraction, (long) (firingNanosSoFar / fraction));
  }

  PassProgress plus(PassProgress other) {
    return new PassProgress(
        Math.min(fractionDone, other.fractionDone), Math.max(firingNanos, other.firingNanos));
  }
}
