package org.accrete.verification.faults.history;

import java.util.List;
import java.util.Locale;

/**
 * Something that was done to the cluster, from its beginning until it was undone.
 *
 * @param nodes the addresses of those that it hit, or {@code all}
 */
public record Fault(long begun, long ended, Kind kind, List<String> nodes, String what) {

  private static final long NOTICEABLE_MILLIS = 1_000;

  /** What the promises allow a fault to cost. */
  public enum Kind {
    /**
     * One machine dies, pauses, is sick or loses its disk. That may only cost time, a minute at
     * most.
     */
    CRASH,
    /** Delay or lost packets. That may only cost the time for which it lasts. */
    NUISANCE,
    /** A clock is set wrong. It excuses nothing. */
    CLOCK,
    /** Some nodes cannot reach others. Work may stall or fail. */
    PARTITION,
    /** Several machines are out at once, but no data is lost for good. Work may stall. */
    OUTAGE,
    /** Work that meets the full disk may fail. */
    FULL_DISK,
    /** A node is added, or its drain taken back, and is given this long. It excuses nothing. */
    ADDITION,
    /** A node is drained, and is given this long. It excuses nothing. */
    DRAIN
  }

  /** Reads {@code BEGUN ENDED KIND NODE,NODE,... WHAT}, with the times in Unix seconds. */
  public static Fault parse(String line) {
    String[] fields = line.strip().split("\\s+", 5);
    if (fields.length < 5) {
      throw new IllegalArgumentException("expected BEGUN ENDED KIND NODES WHAT, not: " + line);
    }
    return new Fault(
        Math.round(Double.parseDouble(fields[0]) * 1000),
        Math.round(Double.parseDouble(fields[1]) * 1000),
        Kind.valueOf(fields[2].toUpperCase(Locale.ROOT).replace('-', '_')),
        List.of(fields[3].split(",")),
        fields[4]);
  }

  /** The inverse of {@link #parse}. */
  public String line() {
    String label = kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
    return String.format(
        Locale.ROOT,
        "%.3f %.3f %s %s %s",
        begun / 1e3,
        ended / 1e3,
        label,
        String.join(",", nodes),
        what);
  }

  /** Whether this is an operator's work, and no harm. */
  public boolean isUpkeep() {
    return kind == Kind.ADDITION || kind == Kind.DRAIN;
  }

  /**
   * A node must live through a pause, and through whatever is neither a crash nor an outage. A
   * fault that also pauses the leader names that node first.
   */
  public boolean endsProcessOf(String node) {
    boolean paused =
        what.startsWith("pause")
            || (what.endsWith("pause leader") && nodes.getFirst().equals(node));
    return (kind == Kind.CRASH || kind == Kind.OUTAGE) && hit(node) && !paused;
  }

  /** Whether it lasted long enough for a node to be evicted or a write to be given up. */
  public boolean isNoticeable() {
    return ended - begun >= NOTICEABLE_MILLIS;
  }

  public boolean overlaps(long from, long to) {
    return begun <= to && from <= ended;
  }

  public boolean hit(String node) {
    return nodes.contains(node) || nodes.contains("all");
  }
}
