package org.accrete.runtime.progress;

/**
 * How far the slowest of some workers has got through its input in this epoch.
 *
 * @param fractionDone of the facts that it has to fire
 * @param firingNanos how long firing all of them will have taken, at the pace so far
 */
public record ScanProgress(double fractionDone, long firingNanos) {
  public static final ScanProgress NONE = new ScanProgress(1, 0);

  public static ScanProgress of(long fired, long pending, long firingNanosSoFar) {
    double fraction = (fired + 1.0) / (fired + 1.0 + pending);
    return new ScanProgress(fraction, (long) (firingNanosSoFar / fraction));
  }

  ScanProgress plus(ScanProgress other) {
    return new ScanProgress(
        Math.min(fractionDone, other.fractionDone), Math.max(firingNanos, other.firingNanos));
  }
}
