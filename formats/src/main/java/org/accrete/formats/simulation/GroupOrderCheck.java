package org.accrete.formats.simulation;

import java.util.List;

/**
 * Checks that a snapshot's particles lie where its catalogue says, by finding the first subhaloes'
 * most bound particles among their own. The lengths alone fit any snapshot that is long enough.
 * Where there are no such ids, {@link PositionCheck} is used.
 */
final class GroupOrderCheck {
  static final String REMEDY =
      "Give the snapshot that the halo finder wrote in group order, of the same run.";

  private static final String MOST_BOUND = "SubhaloIDMostbound";
  private static final int SUBHALOES_CHECKED = 256;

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

  /** {@code particles} are all the types that the snapshot has, whichever are loaded. */
  static void run(JoinedTable groups, JoinedTable subhaloes, List<JoinedTable> particles) {
    boolean byIds =
        !subhaloes.equals(groups)
            && subhaloes.has(MOST_BOUND)
            && checkMostBound(groups, subhaloes, particles);
    if (!byIds) {
      PositionCheck.run(groups, particles);
    }
  }

  /** Returns whether any subhalo could be checked. */
  private static boolean checkMostBound(
      JoinedTable groups, JoinedTable subhaloes, List<JoinedTable> particles) {
    boolean checked = false;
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
      for (long number = 0; number < Math.min(SUBHALOES_CHECKED, subhaloes.rows()); number++) {
        types.forEach(type -> type.halo().advance());
        long length = types.stream().mapToLong(OfType::length).sum();
        // A snapshot, or a download of it, may leave a type out, and the most bound particle with
        // it.
        boolean whole = length > 0 && length == lengths.get(number);
        checked |= whole;
        if (whole && !holds(types, length, mostBound.get(number))) {
          throw particles
              .getFirst()
              .chunks()
              .header()
              .error(
                  "subhalo %d of %s does not find its most bound particle here"
                      .formatted(number, groups.chunks().header().file()),
                  REMEDY);
        }
      }
    }
    return checked;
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
