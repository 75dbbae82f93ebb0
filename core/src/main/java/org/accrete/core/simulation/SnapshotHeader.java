package org.accrete.core.simulation;

import java.util.List;
import java.util.Optional;
import org.accrete.core.rows.InputError;
import org.accrete.core.wire.Tag;

/**
 * What a snapshot's files said when it was loaded. Anything but its number may be unknown.
 *
 * @param particles how many there are of each type; empty if that is unknown
 * @param haloes how many its catalogue has; -1 if that is unknown
 * @param particleDigest of a sample of its particles' ids and groups; empty if that is unknown
 * @param haloDigest the same for its haloes' lengths and masses
 * @param withoutGroups whether its catalogue is known to have no friends-of-friends group
 */
public record SnapshotHeader(
    @Tag(1) int number,
    @Tag(2) double scaleFactor,
    @Tag(3) List<Long> particles,
    @Tag(4) long haloes,
    @Tag(5) String particleDigest,
    @Tag(6) String haloDigest,
    @Tag(7) boolean withoutGroups) {

  /** One that may have groups. */
  public SnapshotHeader(
      int number,
      double scaleFactor,
      List<Long> particles,
      long haloes,
      String particleDigest,
      String haloDigest) {
    this(number, scaleFactor, particles, haloes, particleDigest, haloDigest, false);
  }

  /** A snapshot that was loaded with no record, and is known only from its row of {@code scale}. */
  public static SnapshotHeader withoutFiles(int number, double scaleFactor) {
    return new SnapshotHeader(number, scaleFactor, List.of(), -1, "", "");
  }

  /** The count is 0 if it is unknown. */
  public long particlesOfType(int type) {
    return type >= 0 && type < particles.size() ? particles.get(type) : 0;
  }

  /** Whether a table of the files is known to have no rows, as in a run's first snapshots. */
  public boolean hasNoRowsOf(String table) {
    return switch (table) {
      case FieldPattern.GROUPS -> withoutGroups;
      case FieldPattern.SUBHALOES -> haloes == 0;
      default -> !particles.isEmpty() && particlesOfType(FieldPattern.typeOf(table)) == 0;
    };
  }

  /** Whether both have a digest of the same rows, so that they can be told apart. */
  public boolean canBeComparedWith(SnapshotHeader other) {
    return (!haloDigest.isEmpty() && !other.haloDigest.isEmpty())
        || (!particleDigest.isEmpty() && !other.particleDigest.isEmpty());
  }

  /** The same snapshot, with what another reading of its files has shown. */
  private SnapshotHeader completedBy(SnapshotHeader now) {
    return new SnapshotHeader(
        number,
        scaleFactor,
        particles.isEmpty() ? now.particles : particles,
        haloes < 0 && particles.isEmpty() ? now.haloes : haloes,
        particles.isEmpty() ? now.particleDigest : particleDigest,
        haloes < 0 && particles.isEmpty() ? now.haloDigest : haloDigest,
        withoutGroups || now.withoutGroups);
  }

  /** What shows that the other is not this snapshot. Files may have been stripped of a type. */
  public Optional<String> differenceFrom(SnapshotHeader other) {
    if (!SimulationRecord.areClose(scaleFactor, other.scaleFactor)) {
      return Optional.of(
          "its scale factor was %s and is %s".formatted(scaleFactor, other.scaleFactor));
    }
    for (int type = 0; type < particles.size(); type++) {
      long was = particlesOfType(type);
      long is = other.particlesOfType(type);
      if (was != is && was > 0 && is > 0) {
        return Optional.of("it had %d particles of type %d and has %d".formatted(was, type, is));
      }
    }
    if (haloes != other.haloes && haloes >= 0 && other.haloes >= 0) {
      return Optional.of("it had %d haloes and has %d".formatted(haloes, other.haloes));
    } else if (differ(haloDigest, other.haloDigest)) {
      return Optional.of("its catalogue has other haloes");
    }
    return differ(particleDigest, other.particleDigest)
        ? Optional.of("it has other particles, or another order of them")
        : Optional.empty();
  }

  /** Returns what the two say together. */
  static SnapshotHeader unchanged(SnapshotHeader loaded, SnapshotHeader now) {
    loaded
        .differenceFrom(now)
        .ifPresent(difference -> {
          throw new InputError(
              "snapshot " + loaded.number(),
              "it has been rewritten since it was loaded, or is from another run: " + difference,
              "Load another run into a data set of its own. If the snapshot was written again, load it with --snapshots %d --replace."
                  .formatted(loaded.number()));
        });
    return loaded.completedBy(now);
  }

  /** Equal factors are sound: a run may write its last moment twice, or have no expansion. */
  static void requireOrderOfTime(List<SnapshotHeader> snapshots) {
    for (int index = 1; index < snapshots.size(); index++) {
      SnapshotHeader earlier = snapshots.get(index - 1);
      SnapshotHeader later = snapshots.get(index);
      if (later.scaleFactor() < earlier.scaleFactor()
          && !SimulationRecord.areClose(earlier.scaleFactor(), later.scaleFactor())) {
        throw new InputError(
            "snapshot " + later.number(),
            "its scale factor, %s, is out of order: snapshot %d has %s"
                .formatted(later.scaleFactor(), earlier.number(), earlier.scaleFactor()),
            "One of the two is from another run, or has the wrong number. Leave it out with"
                + " --snapshots.");
      }
    }
  }

  private static boolean differ(String digest, String other) {
    return !digest.isEmpty() && !other.isEmpty() && !digest.equals(other);
  }
}
