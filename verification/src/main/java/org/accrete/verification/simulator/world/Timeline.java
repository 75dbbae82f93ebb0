package org.accrete.verification.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time: events run one at a time, and take none of it. */
public final class Timeline {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private record Event(long at, long serial, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(serial, other.serial);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<String> trace = new ArrayList<>();
  private long now;
  private long scheduled;

  public long now() {
    return now;
  }

  public void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, scheduled++, action));
  }

  /** Runs events until the condition holds, and says whether it did before the time was up. */
  public boolean runUntil(BooleanSupplier condition, long nanos) {
    long deadline = now + nanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().at() > deadline) {
        now = deadline;
        return false;
      }
      Event event = events.remove();
      now = event.at();
      event.action().run();
    }
    return true;
  }

  /** Adds a line to the trace, which is shown if the simulation fails. */
  public void log(String happening) {
    trace.add(String.format(Locale.ROOT, "%9.4f  %s", (double) now / SECOND, happening));
  }

  public List<String> trace() {
    return List.copyOf(trace);
  }

  /** How many events there have been. */
  public long events() {
    return scheduled;
  }
}
