package org.accrete.core.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.accrete.core.time.TimeMeter.Reading;

/**
 * A node's recent readings, from which its time in any interval is a difference. They are dense
 * after work begins or ends, and an idle spell takes only one. When it is full, the oldest go. It
 * belongs to one thread.
 */
public final class TimeHistory {
  /** What one reading takes on the heap. */
  public static final int READING_BYTES = 220;

  private static final long LEAST_GAP_NANOS = 50_000_000;
  private static final long USUAL_GAP_NANOS = 200_000_000;
  private static final long MOST_GAP_NANOS = 1_000_000_000;

  /** The gap grows to one part in this many of the time since the running work changed. */
  private static final int GAPS_PER_AGE = 32;

  /** A node that uses less of one processor than this only answers waves and heartbeats. */
  private static final double BACKGROUND_PROCESSORS = 0.1;

  private final TimeMeter meter;
  private final int mostReadings;
  private final List<Reading> readings = new ArrayList<>();
  private List<Long> running = List.of();
  private long changedNanos;
  private long sharedUntilNanos;
  private boolean changed;
  private boolean endsIdle;

  public TimeHistory(TimeMeter meter, int mostReadings) {
    this.meter = meter;
    this.mostReadings = mostReadings;
    readings.add(meter.read());
    changedNanos = readings.getLast().atNanos();
  }

  /** Takes a reading if one is due. {@code work} has the ids of the running stages and loads. */
  public void step(List<Long> work, long nowNanos) {
    if (!work.equals(running)) {
      countShared(nowNanos);
      running = work;
      changedNanos = nowNanos;
      changed = true;
    }
    long gapNanos =
        changed
            ? LEAST_GAP_NANOS
            : Math.clamp((nowNanos - changedNanos) / GAPS_PER_AGE, USUAL_GAP_NANOS, MOST_GAP_NANOS);
    if (nowNanos - readings.getLast().atNanos() >= gapNanos) {
      record(nowNanos);
    }
  }

  /** This node's time in each of the phases. */
  public List<NodeTime> during(WorkPhases work, long nowNanos) {
    if (nowNanos - readings.getLast().atNanos() >= LEAST_GAP_NANOS) {
      record(nowNanos);
    }
    long beganNanos = nowNanos - work.ageMillis() * 1_000_000;
    return work.phases().stream()
        .map(phase -> during(phase, beganNanos, work.slicesOf(phase)))
        .toList();
  }

  private void countShared(long nowNanos) {
    long millis = (nowNanos - sharedUntilNanos) / 1_000_000;
    meter.add(Tally.SHARED_MILLIS, running.size() > 1 ? millis : 0);
    sharedUntilNanos = nowNanos;
  }

  private void record(long nowNanos) {
    countShared(nowNanos);
    Reading now = meter.read();
    boolean idle = running.isEmpty() && !changed && surplus(readings.getLast(), now) < 0;
    if (idle && endsIdle) {
      readings.removeLast();
    } else if (readings.size() >= mostReadings) {
      readings.subList(0, Math.max(1, mostReadings / 16)).clear();
    }
    readings.add(now);
    endsIdle = idle;
    changed = false;
  }

  private NodeTime during(Phase phase, long beganNanos, int slices) {
    long fromNanos = beganNanos + phase.fromMillis() * 1_000_000;
    long lengthNanos = phase.millis() * 1_000_000;
    int activities = Activity.ALL.size();
    int[] thousandths = new int[slices * activities];
    for (int slice = 0; slice < slices; slice++) {
      long start = fromNanos + lengthNanos * slice / slices;
      long end = fromNanos + lengthNanos * (slice + 1) / slices;
      long[] spent = between(start, end, Reading::nanos);
      long unexplained = spent[Activity.WAITING_FOR_WORK.ordinal()];
      spent[Activity.WAITING_FOR_WORK.ordinal()] = 0;
      spent[phase.waitsFor().ordinal()] += unexplained;
      double recorded = (double) (within(end) - within(start)) / Math.max(1, end - start);
      double scale = 1000 * recorded / Math.max(1, Arrays.stream(spent).sum());
      for (int activity = 0; activity < activities; activity++) {
        thousandths[slice * activities + activity] = (int) Math.round(scale * spent[activity]);
      }
    }
    long toNanos = fromNanos + lengthNanos;
    return new NodeTime(
        (finishedNanos(fromNanos, toNanos) - fromNanos) / 1_000_000,
        thousandths,
        between(fromNanos, toNanos, Reading::counts));
  }

  /** The moment up to which the node's work exceeds the background by most. */
  private long finishedNanos(long fromNanos, long toNanos) {
    long finishedNanos = fromNanos;
    double sum = 0;
    double most = 0;
    for (int i = indexBefore(fromNanos);
        i + 1 < readings.size() && readings.get(i).atNanos() < toNanos;
        i++) {
      Reading early = readings.get(i);
      Reading late = readings.get(i + 1);
      long endNanos = Math.min(toNanos, late.atNanos());
      long overlapNanos = Math.max(0, endNanos - Math.max(fromNanos, early.atNanos()));
      sum += surplus(early, late) * overlapNanos / Math.max(1, late.atNanos() - early.atNanos());
      if (sum > most) {
        most = sum;
        finishedNanos = endNanos;
      }
    }
    return finishedNanos;
  }

  private static double surplus(Reading early, Reading late) {
    return (worked(late) - worked(early))
        - BACKGROUND_PROCESSORS * (late.atNanos() - early.atNanos());
  }

  private static long worked(Reading reading) {
    return reading.nanos(Activity.COMPUTING)
        + reading.nanos(Activity.SENDING)
        + reading.nanos(Activity.DISK);
  }

  private long[] between(long fromNanos, long toNanos, Function<Reading, long[]> totals) {
    long[] early = at(within(fromNanos), totals);
    long[] late = at(within(toNanos), totals);
    Arrays.setAll(late, i -> Math.max(0, late[i] - early[i]));
    return late;
  }

  /** The totals rise evenly from one reading to the next. */
  private long[] at(long nanos, Function<Reading, long[]> totals) {
    int index = indexBefore(nanos);
    Reading early = readings.get(index);
    Reading late = readings.get(Math.min(index + 1, readings.size() - 1));
    double part =
        (double) (nanos - early.atNanos()) / Math.max(1, late.atNanos() - early.atNanos());
    long[] low = totals.apply(early);
    long[] high = totals.apply(late);
    long[] values = new long[low.length];
    Arrays.setAll(values, i -> low[i] + Math.round(part * (high[i] - low[i])));
    return values;
  }

  private long within(long nanos) {
    return Math.clamp(nanos, readings.getFirst().atNanos(), readings.getLast().atNanos());
  }

  /** The last reading at or before the moment, or else the first. */
  private int indexBefore(long nanos) {
    Reading key = new Reading(nanos, new long[0], new long[0]);
    int found = Collections.binarySearch(readings, key, Comparator.comparingLong(Reading::atNanos));
    return found >= 0 ? found : Math.max(0, -found - 2);
  }
}
