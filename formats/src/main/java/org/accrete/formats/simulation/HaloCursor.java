package org.accrete.formats.simulation;

import org.jspecify.annotations.Nullable;

/**
 * Walks a SUBFIND catalogue's haloes in order, and says where each one's particles of one type are.
 *
 * <p>Groups lie end to end from the first particle. Each holds its subhaloes end to end, and then
 * its unbound particles. GADGET-4 writes the resulting offsets and AREPO does not, so they are
 * added up here, in constant memory, and checked against the written ones if there are any.
 */
final class HaloCursor {
  private final JoinedTable groups;
  private final JoinedTable haloes;
  private final long particles;
  private final JoinedColumn groupLengths;
  private final JoinedColumn lengths;
  private final @Nullable JoinedColumn subhaloCounts;
  private final @Nullable JoinedColumn writtenOffsets;

  private long group = -1;
  private long groupEnd;
  private long leftInGroup;
  private long number = -1;
  private long host;
  private long start;
  private long end;

  /** Without subhaloes, {@code haloes} is {@code groups}. */
  HaloCursor(JoinedTable groups, JoinedTable haloes, JoinedTable particles, OpenColumns columns) {
    this(groups, haloes, particles.index(), particles.rows(), columns);
  }

  /** For a type of which the snapshot has so many particles. */
  HaloCursor(
      JoinedTable groups, JoinedTable haloes, int type, long particles, OpenColumns columns) {
    this.groups = groups;
    this.haloes = haloes;
    this.particles = particles;
    String offsets = haloes.group() + "OffsetType";
    groupLengths = columns.integers(groups, "GroupLenType", type);
    lengths = columns.integers(haloes, haloes.group() + "LenType", type);
    subhaloCounts = haloes.equals(groups) ? null : columns.integers(groups, "GroupNsubs");
    writtenOffsets = haloes.has(offsets) ? columns.integers(haloes, offsets, type) : null;
  }

  /** Moves to the next halo, if there is one. */
  boolean advance() {
    if (number + 1 == haloes.rows()) {
      return false;
    }
    number++;
    while (leftInGroup == 0) {
      require(++group < groups.rows(), "is in no group");
      end = groupEnd;
      groupEnd += groupLengths.get(group);
      leftInGroup = subhaloCounts == null ? 1 : subhaloCounts.get(group);
      host = number;
    }
    leftInGroup--;
    start = end;
    end += lengths.get(number);
    require(start <= end && end <= groupEnd, "does not fit in its group");
    require(end <= particles, "has particles beyond the last one of the snapshot");
    require(
        start == end || writtenOffsets == null || writtenOffsets.get(number) == start,
        "has an offset that does not follow from the lengths before it");
    return true;
  }

  /** The halo's row in the catalogue. */
  long number() {
    return number;
  }

  /** The number of the first halo of its group. */
  long host() {
    return host;
  }

  /** The row of its most bound particle of this type. */
  long start() {
    return start;
  }

  /** The row after its last particle. */
  long end() {
    return end;
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw groups
          .chunks()
          .header()
          .error(
              haloes.group() + " " + number + " " + otherwise,
              "Check that the catalogue and the snapshot were written together, by the same run.");
    }
  }
}
