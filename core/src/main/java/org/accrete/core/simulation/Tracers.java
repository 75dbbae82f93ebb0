package org.accrete.core.simulation;

import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.wire.Tag;

/**
 * Pairs of dark-matter particles that shared a group in one snapshot. Haloes merge but seldom part,
 * so most pairs share a group in each later snapshot of the run. In another run few do.
 *
 * @param ids in hexadecimal, with a blank between any two; each pair's are adjacent
 */
public record Tracers(@Tag(1) int snapshot, @Tag(2) String ids, @Tag(3) Continuity continuity) {
  /** What the run's own snapshots have shown. */
  public enum Continuity {
    /** Only one has had haloes. */
    @Tag(1)
    UNTRIED,
    /** Pairs have stayed together. */
    @Tag(2)
    HELD,
    /** They have not, as in made-up data, so they show nothing until they do. */
    @Tag(3)
    BROKEN
  }

  public static Tracers of(int snapshot, long[] ids, Continuity continuity) {
    return new Tracers(
        snapshot,
        LongStream.of(ids).mapToObj(Long::toHexString).collect(Collectors.joining(" ")),
        continuity);
  }

  public long[] particles() {
    return Stream.of(ids.split(" ", -1)).mapToLong(id -> Long.parseUnsignedLong(id, 16)).toArray();
  }
}
