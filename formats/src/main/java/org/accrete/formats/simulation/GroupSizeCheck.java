package org.accrete.formats.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileSplit;

/**
 * Checks that SWIFT's catalogue is of the groups that the particles name, by counting the particles
 * of each. Another run of the group finder numbers the groups otherwise. This split has no rows.
 *
 * <p>Only some groups are counted one by one, so that memory is bounded. For the others, the hashes
 * of the particles' group numbers must add up to what the catalogue's sizes give.
 *
 * @param particles all the types that the snapshot has, whichever are loaded
 */
record GroupSizeCheck(ChunkSet catalogue, List<JoinedTable> particles) implements FileSplit {
  private static final int MOST_GROUPS = 1 << 15;
  private static final int BYTES_PER_GROUP = 128;
  private static final int DARK_MATTER = 1;
  private static final int BACKGROUND_DARK_MATTER = 2;

  /** A group's size in the catalogue, and the particles that have named it. Or sums of hashes. */
  private static final class Tally {
    final long size;
    long darkMatter;
    long all;

    Tally(long size) {
      this.size = size;
    }

    /** Other types are attached to a group after it is found, and a size need not count them. */
    boolean agrees(boolean sawAll) {
      return sawAll ? size == all || size == darkMatter : darkMatter <= size;
    }
  }

  @Override
  public void read(Consumer<RowBlock> blocks) {
    Map<Long, Tally> tallies = new HashMap<>();
    Tally hashes = new Tally(readSizes(tallies));
    boolean sawAll = IntStream.range(0, snapshot().particleTypes()).noneMatch(snapshot()::omits);
    for (JoinedTable type : particles) {
      if (type.has(SwiftSnapshot.GROUP_IDS)) {
        count(type, tallies, hashes);
      } else {
        sawAll &= type.index() == SwiftSnapshot.NEUTRINOS;
      }
    }
    for (Map.Entry<Long, Tally> group : tallies.entrySet()) {
      Tally tally = group.getValue();
      if (!tally.agrees(sawAll)) {
        throw disagreement(
            "its Sizes gives group %d %d particles, but %d have that number"
                .formatted(group.getKey(), tally.size, tally.all));
      }
    }
    if (sawAll && groups().rows() > MOST_GROUPS && !hashes.agrees(true)) {
      throw disagreement("its Sizes are not the groups' numbers of particles");
    }
  }

  @Override
  public long heapBytes() {
    return MOST_GROUPS * BYTES_PER_GROUP
        + particles.stream().mapToLong(JoinedTable::readingBytes).max().orElse(0);
  }

  private JoinedTable groups() {
    return catalogue.table("Groups", ChunkHeader.Count.GROUPS);
  }

  private ChunkHeader snapshot() {
    return particles.getFirst().chunks().header();
  }

  /** Tallies every group, or evenly spaced ones. Returns the sum of hashes that all would give. */
  private long readSizes(Map<Long, Tally> tallies) {
    JoinedTable groups = groups();
    long hashes = 0;
    try (OpenColumns columns = new OpenColumns()) {
      JoinedColumn numbers = columns.integers(groups, "GroupIDs");
      JoinedColumn sizes = columns.integers(groups, "Sizes");
      long step = Math.ceilDiv(groups.rows(), MOST_GROUPS);
      for (long row = 0; row < groups.rows(); row++) {
        hashes += sizes.get(row) * Hashing.extend(Hashing.SEED, numbers.get(row));
        if (row % step == 0) {
          tallies.put(numbers.get(row), new Tally(sizes.get(row)));
        }
      }
    }
    return hashes;
  }

  private void count(JoinedTable type, Map<Long, Tally> tallies, Tally hashes) {
    long noGroup = SwiftSnapshot.noGroup(snapshot());
    boolean hasEveryGroup = groups().rows() <= MOST_GROUPS;
    boolean isDarkMatter = type.index() == DARK_MATTER || type.index() == BACKGROUND_DARK_MATTER;
    try (OpenColumns columns = new OpenColumns()) {
      JoinedColumn groups = columns.integers(type, SwiftSnapshot.GROUP_IDS);
      long rows = type.rows();
      for (long row = 0; row < rows; row++) {
        long group = groups.get(row);
        if (group == noGroup) {
          continue;
        }
        long hash = Hashing.extend(Hashing.SEED, group);
        hashes.all += hash;
        hashes.darkMatter += isDarkMatter ? hash : 0;
        Tally tally = tallies.get(group);
        if (tally != null) {
          tally.all++;
          tally.darkMatter += isDarkMatter ? 1 : 0;
        } else if (hasEveryGroup) {
          throw disagreement("it has no group %d, but particles have that number".formatted(group));
        }
      }
    }
  }

  private InputError disagreement(String problem) {
    return catalogue
        .header()
        .error(
            "%s in the %s of %s".formatted(problem, SwiftSnapshot.GROUP_IDS, snapshot().file()),
            "The two are from different runs of the group finder, or one is unfinished. Give the"
                + " catalogue that was written with the snapshot.");
  }
}
