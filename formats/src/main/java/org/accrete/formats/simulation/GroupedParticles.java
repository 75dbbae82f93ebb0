package org.accrete.formats.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.rows.InputError;

/** Draws tracers from a snapshot's dark matter, and looks for those of an earlier one. */
record GroupedParticles(ChunkSet snapshot, Optional<ChunkSet> catalogue) {
  private static final int DARK_MATTER = 1;
  private static final int PAIRS = 64;

  /** A run's first few haloes are small, and may all dip under the finder's limit again. */
  private static final int FEWEST_PAIRS = 256;

  private static final int ROWS_DRAWN_FROM = 1 << 20;

  /** A search of the same run ends far sooner, since the largest groups come first. */
  private static final long ROWS_SEARCHED = 1L << 28;

  private static final long MOST_READING_BYTES = 32 << 20;

  private interface Visitor {
    /** Returns whether to go on. */
    boolean visit(long particle, long group);
  }

  /** Evenly spaced pairs, each of neighbours in the files. None if there are too few. */
  long[] drawPairs() {
    long[] count = {0};
    eachPair((_, _) -> count[0]++);
    long step = Math.ceilDiv(count[0], PAIRS);
    LongStream.Builder ids = LongStream.builder();
    if (count[0] >= FEWEST_PAIRS) {
      eachPair((one, other) -> {
        if (--count[0] % step == 0) {
          ids.add(one).add(other);
        }
      });
    }
    return ids.build().toArray();
  }

  /** Whether a quarter of the pairs share a group here. Empty if the files cannot show that. */
  Optional<Boolean> keepTogether(long[] pairs) {
    long[] wanted = LongStream.of(pairs).sorted().toArray();
    Map<Long, Long> groups = new HashMap<>();
    long[] visited = {0};
    boolean sawAll =
        visit(
            ROWS_SEARCHED,
            (particle, group) -> {
              visited[0]++;
              if (Arrays.binarySearch(wanted, particle) < 0) {
                return true;
              }
              groups.put(particle, group);
              return 8 * together(pairs, groups) < pairs.length;
            });
    int judged = sawAll ? pairs.length : groups.size();
    boolean isClear = sawAll ? visited[0] >= pairs.length : judged >= pairs.length / 2;
    if (8 * together(pairs, groups) >= pairs.length) {
      return Optional.of(true);
    }
    return Optional.of(8 * together(pairs, groups) >= judged).filter(_ -> isClear);
  }

  private static long together(long[] pairs, Map<Long, Long> groups) {
    return IntStream.range(0, pairs.length / 2)
        .filter(pair ->
            groups.containsKey(pairs[2 * pair])
                && Objects.equals(groups.get(pairs[2 * pair]), groups.get(pairs[2 * pair + 1])))
        .count();
  }

  private void eachPair(BiConsumer<Long, Long> use) {
    long[] unpaired = {0, -1};
    visit(
        ROWS_DRAWN_FROM,
        (particle, group) -> {
          boolean isSecond = group == unpaired[1];
          if (isSecond) {
            use.accept(unpaired[0], particle);
          }
          unpaired[0] = particle;
          unpaired[1] = isSecond ? -1 : group;
          return true;
        });
  }

  /** Visits the particles in groups, among so many rows. Returns whether those were all. */
  private boolean visit(long mostRows, Visitor visitor) {
    if (snapshot.header().particleTypes() <= DARK_MATTER) {
      return false;
    }
    JoinedTable particles = snapshot.particles(DARK_MATTER);
    try (OpenColumns columns = new OpenColumns()) {
      return particles.rows() > 0
          && particles.readingBytes() <= MOST_READING_BYTES
          && (snapshot.header().isSwift()
              ? visitLabelled(particles, columns, mostRows, visitor)
              : visitOrdered(particles, columns, mostRows, visitor));
    } catch (InputError _) {
      // If the load needs what cannot be read, it says so itself.
      return false;
    }
  }

  private boolean visitLabelled(
      JoinedTable particles, OpenColumns columns, long mostRows, Visitor visitor) {
    long noGroup = SwiftSnapshot.noGroup(snapshot.header());
    JoinedColumn ids = columns.particleIds(particles);
    JoinedColumn groups = columns.integers(particles, SwiftSnapshot.GROUP_IDS);
    long rows = Math.min(mostRows, particles.rows());
    for (long row = 0; row < rows; row++) {
      long group = groups.get(row);
      if (group != noGroup && !visitor.visit(ids.get(row), group)) {
        return false;
      }
    }
    return rows == particles.rows();
  }

  private boolean visitOrdered(
      JoinedTable particles, OpenColumns columns, long mostRows, Visitor visitor) {
    JoinedTable groups = catalogue.orElseThrow().table("Group", ChunkHeader.Count.GROUPS);
    JoinedColumn ids = columns.particleIds(particles);
    HaloCursor group = new HaloCursor(groups, groups, particles, columns);
    while (group.advance()) {
      for (long row = group.start(); row < group.end(); row++) {
        if (row >= mostRows || !visitor.visit(ids.get(row), group.number())) {
          return false;
        }
      }
    }
    return true;
  }
}
