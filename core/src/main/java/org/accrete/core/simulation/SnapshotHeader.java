package org.accrete.core.simulation;

import java.util.List;
import java.util.Optional;
import org.accrete.core.wire.Tag;

/**
 * What a snapshot's files said when it was loaded. Anything but its number may be unknown.
 *
 * @param particles how many there are of each type; empty if that is unknown
 * @param haloes how many its catalogue has; -1 if that is unknown
 * @param particleDigest of a sample of its particles' ids and groups; empty if that is unknown
 * @param haloDigest the same for its haloes' lengths and masses
 */
public record SnapshotHeader(
    @Tag(1) int number,
    @Tag(2) double scaleFactor,
    @Tag(3) List<Long> particles,
    @Tag(4) long haloes,
    @Tag(5) String particleDigest,
    @Tag(6) String haloDigest) {

  /** A snapshot that was loaded with no record, and is known only from its row of {@code scale}. */
  public static SnapshotHeader withoutFiles(int number, double scaleFactor) {
    return new SnapshotHeader(number, scaleFactor, List.of(), -1, "", "");
  }

  /** The count is 0 if it is unknown. */
  public long particlesOfType(int type) {
    return type >= 0 && type < particles.size() ? particles.get(type) : 0;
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

  private static boolean differ(String digest, String other) {
    return !digest.isEmpty() && !other.isEmpty() && !digest.equals(other);
  }
}
