package org.accrete.core.time;

import java.util.Arrays;
import java.util.List;

/** A sum of machines' time, by activity. */
public final class Shares {
  private final double[] millis = new double[Activity.ALL.size()];

  Shares() {}

  /** A machine's time in the first so many milliseconds of a phase. */
  static Shares of(NodeTime time, Phase phase, long untilMillis) {
    Shares shares = new Shares();
    double sliceMillis = (double) phase.millis() / time.slices();
    for (int slice = 0; slice < time.slices(); slice++) {
      double counted = Math.clamp(untilMillis - slice * sliceMillis, 0, sliceMillis);
      for (Activity activity : Activity.ALL) {
        shares.millis[activity.ordinal()] += counted * time.thousandths(slice, activity) / 1000;
      }
    }
    return shares;
  }

  static Shares sum(List<Shares> parts) {
    Shares sum = new Shares();
    parts.forEach(part -> Arrays.setAll(sum.millis, i -> sum.millis[i] + part.millis[i]));
    return sum;
  }

  Shares less(Shares part) {
    Shares rest = new Shares();
    Arrays.setAll(rest.millis, i -> Math.max(0, millis[i] - part.millis[i]));
    return rest;
  }

  /** How much time has been recorded. */
  double millis() {
    return Arrays.stream(millis).sum();
  }

  /** From 0 to 1. */
  public double share(Activity activity) {
    return millis[activity.ordinal()] == 0 ? 0 : millis[activity.ordinal()] / millis();
  }

  public double waiting() {
    return Activity.WAITS.stream().mapToDouble(this::share).sum();
  }
}
