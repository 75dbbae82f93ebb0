package org.accrete.verification.simulator.costs;

import java.util.PriorityQueue;
import java.util.function.DoubleSupplier;
import org.accrete.verification.simulator.world.Timeline;

/** One machine's processors. The threads that have work share them equally, one each at most. */
public final class SharedProcessors {
  public static final int CORES = 2;

  /** What a processor's time went on. */
  public enum Use {
    COMPUTING,
    SENDING,
    ON_DISK,
    UPKEEP,
    /** A thread had work, and the host ran another machine. */
    STOLEN,
    WAITING
  }

  private record Job(double doneAt, long serial, Use use, Runnable next)
      implements Comparable<Job> {
    @Override
    public int compareTo(Job other) {
      int order = Double.compare(doneAt, other.doneAt);
      return order != 0 ? order : Long.compare(serial, other.serial);
    }
  }

  private final Timeline timeline;
  private final RunningClock clock;
  private final PriorityQueue<Job> jobs = new PriorityQueue<>();
  private final int[] threads = new int[Use.values().length];
  private final double[] nanos = new double[threads.length];

  /** The processor time of a thread that had always had work. */
  private double served;

  private double wantedNanos;
  private long updatedAt;
  private long ranNanos;
  private long alarmAt = Long.MAX_VALUE;
  private long serials;

  public SharedProcessors(Timeline timeline, DoubleSupplier speeds, long phase) {
    this.timeline = timeline;
    clock = new RunningClock(speeds, phase);
    updatedAt = timeline.now();
    ranNanos = ranNanos();
  }

  /** One thread works for so long, at full speed, and then {@code next} is run. */
  void spend(Use use, double workNanos, Runnable next) {
    update();
    jobs.add(new Job(served + Math.max(1, workNanos), serials++, use, next));
    threads[use.ordinal()]++;
    setAlarm();
  }

  /** Of all processors, since the simulation began. */
  public long nanosOf(Use use) {
    update();
    return (long) nanos[use.ordinal()];
  }

  /** For how long the computing threads have had work in hand. */
  long wantedNanos() {
    update();
    return (long) wantedNanos;
  }

  long ranNanos() {
    return clock.ranAt(timeline.now());
  }

  private double shareOfEach() {
    return Math.min(1, (double) CORES / jobs.size());
  }

  private void update() {
    long passed = timeline.now() - updatedAt;
    if (passed > 0) {
      long ran = ranNanos() - ranNanos;
      double each = ran * shareOfEach();
      for (int use = 0; use < threads.length; use++) {
        nanos[use] += each * threads[use];
      }
      int busy = Math.min(CORES, jobs.size());
      nanos[Use.STOLEN.ordinal()] += (double) busy * (passed - ran);
      nanos[Use.WAITING.ordinal()] += (double) (CORES - busy) * passed;
      wantedNanos += (double) passed * threads[Use.COMPUTING.ordinal()];
      served += each;
      ranNanos += ran;
      updatedAt += passed;
    }
  }

  /** An alarm that has become too early is left to ring, and then sets the next. */
  private void setAlarm() {
    if (!jobs.isEmpty()) {
      long needed = (long) Math.ceil((jobs.peek().doneAt() - served) / shareOfEach());
      long at = clock.whenRan(ranNanos + Math.max(0, needed), updatedAt);
      if (at < alarmAt) {
        alarmAt = at;
        timeline.after(at - updatedAt, this::ring);
      }
    }
  }

  private void ring() {
    if (timeline.now() == alarmAt) {
      update();
      while (!jobs.isEmpty() && jobs.peek().doneAt() <= served + 0.5) {
        Job done = jobs.remove();
        threads[done.use().ordinal()]--;
        done.next().run();
      }
      alarmAt = Long.MAX_VALUE;
      setAlarm();
    }
  }
}
