package org.accrete.formats.simulation;

import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Checks that a snapshot's particles lie where its catalogue says, by finding each subhalo's most
 * bound particle among its own. The lengths alone fit any snapshot that is long enough. Where there
 * are no such ids, {@link PositionCheck} is used. A snapshot that was stripped of what both need is
 * refused, unless its name vouches for it.
 */
final class GroupOrderCheck {
  static final String REMEDY =
      "Give the snapshot that the halo finder wrote in group order, of the same run.";

  private static final String MOST_BOUND = "SubhaloIDMostbound";

  /** Only so many count as evidence of order. Among more, some would fit by chance. */
  private static final int SUBHALOES_AS_EVIDENCE = 256;

  /** If none of so many subhaloes begins with its most bound particle, their ranks mean nothing. */
  private static final int FEWEST_TO_SHOW_RANKS = 3;

  /** What the most bound particles showed, from the least to the most. */
  private enum Evidence {
    NONE,
    /** One was found at the very start of its subhalo, but no subhalo could have failed. */
    SOME_FOUND,
    ALL_FOUND
  }

  /** Where one type's particles are. */
  private record OfType(HaloCursor halo, JoinedColumn ids) {
    long length() {
      return halo.end() - halo.start();
    }

    boolean hasAt(long rank, long id) {
      return rank < length() && ids.get(halo.start() + rank) == id;
    }
  }

  private GroupOrderCheck() {}

  /**
   * Checks the subhaloes from one row up to another.
   *
   * @param particles all the types that the snapshot has, whichever are loaded
   */
  static void run(
      JoinedTable groups, JoinedTable subhaloes, List<JoinedTable> particles, long from, long to) {
    Evidence ids =
        !subhaloes.equals(groups) && subhaloes.has(MOST_BOUND)
            ? checkMostBound(groups, subhaloes, particles, from, to)
            : Evidence.NONE;
    // Without ids, each split of the catalogue takes its share of the groups.
    LongUnaryOperator groupAt =
        row ->
            row >= subhaloes.rows()
                ? groups.rows()
                : (long) ((double) row / (double) subhaloes.rows() * (double) groups.rows());
    boolean shown =
        ids == Evidence.ALL_FOUND
            || PositionCheck.run(
                groups, particles, groupAt.applyAsLong(from), groupAt.applyAsLong(to))
            || from > 0
            || ids == Evidence.SOME_FOUND;
    ChunkHeader snapshot = particles.getFirst().chunks().header();
    ChunkHeader catalogue = groups.chunks().header();
    if (!shown && !SimulationFolder.isNamedAsOrdered(snapshot.file())) {
      throw snapshot.error(
          "nothing shows that it is in group order, as " + catalogue.file() + " needs",
          "Keep Coordinates and GroupPos, or SubhaloIDMostbound, when you strip the files. If you"
              + " know that it is in that order, add -groupordered to its base name.");
    }
  }

  private static Evidence checkMostBound(
      JoinedTable groups, JoinedTable subhaloes, List<JoinedTable> particles, long from, long to) {
    Evidence evidence = Evidence.NONE;
    int found = 0;
    boolean anyFirst = false;
    try (OpenColumns columns = new OpenColumns()) {
      JoinedColumn mostBound = columns.ids(subhaloes, MOST_BOUND);
      JoinedColumn lengths = columns.integers(subhaloes, "SubhaloLen");
      List<OfType> types =
          particles.stream()
              .filter(type -> type.has("ParticleIDs"))
              .map(type ->
                  new OfType(
                      new HaloCursor(groups, subhaloes, type, columns), columns.particleIds(type)))
              .toList();
      for (long number = 0; number < to; number++) {
        types.forEach(type -> type.halo().advance());
        if (number < from) {
          continue;
        }
        long length = types.stream().mapToLong(OfType::length).sum();
        // A snapshot, or a download of it, may leave a type out, and the most bound particle with
        // it.
        boolean whole = length > 0 && length == lengths.get(number);
        long id = mostBound.get(number);
        boolean isFirst = types.stream().anyMatch(type -> type.hasAt(0, id));
        boolean isEvidence = number < SUBHALOES_AS_EVIDENCE;
        anyFirst |= isEvidence && isFirst;
        if (whole && !isFirst && !holds(types, length, id)) {
          throw particles
              .getFirst()
              .chunks()
              .header()
              .error(
                  "subhalo %d of %s does not find its most bound particle here"
                      .formatted(number, groups.chunks().header().file()),
                  REMEDY);
        } else if ((isEvidence || from > 0) && whole) {
          evidence = Evidence.ALL_FOUND;
          found += isEvidence ? 1 : 0;
        } else if (isEvidence && evidence == Evidence.NONE && isFirst) {
          evidence = Evidence.SOME_FOUND;
        }
      }
    }
    if (found >= FEWEST_TO_SHOW_RANKS && !anyFirst) {
      throw particles
          .getFirst()
          .chunks()
          .header()
          .error(
              "no subhalo begins with its most bound particle, so they are not in order of binding"
                  + " energy",
              REMEDY);
    }
    return evidence;
  }

  /** It is nearly always the first of its type. */
  private static boolean holds(List<OfType> types, long length, long id) {
    for (long rank = 0; rank < length; rank++) {
      for (OfType type : types) {
        if (type.hasAt(rank, id)) {
          return true;
        }
      }
    }
    return false;
  }
}
