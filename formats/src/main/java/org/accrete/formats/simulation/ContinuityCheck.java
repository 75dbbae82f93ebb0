package org.accrete.formats.simulation;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.Tracers;
import org.accrete.formats.common.InputVersions;

/**
 * Tells apart two runs with equal parameters, by whether the haloes of the new snapshots descend
 * from those that are loaded. Nothing in a snapshot's header names its run.
 */
final class ContinuityCheck {
  private ContinuityCheck() {}

  /**
   * Returns the tracers that the load brings.
   *
   * @param added in order of number
   * @param isVouchedFor whether the folder has one of the loaded snapshots too
   * @throws InputError if the added snapshots do not continue the loaded ones
   */
  static Optional<Tracers> run(
      Optional<Tracers> loaded,
      List<SnapshotFiles> added,
      boolean isVouchedFor,
      InputVersions versions) {
    int after = loaded.map(Tracers::snapshot).orElse(-1);
    List<SnapshotFiles> later = added.stream().filter(each -> each.number() > after).toList();
    if (later.isEmpty()) {
      return Optional.empty();
    }
    return versions.call(() ->
        draw(
            later.getLast(),
            loaded.isPresent() ? follow(loaded.get(), later, isVouchedFor) : within(later)));
  }

  /** Whether the later snapshot's haloes are seen to descend from the tracers'. */
  static boolean holds(Tracers earlier, SnapshotFiles later) {
    return between(earlier, later) == Tracers.Continuity.HELD;
  }

  private static Tracers.Continuity follow(
      Tracers loaded, List<SnapshotFiles> later, boolean isVouchedFor) {
    Tracers.Continuity shown = loaded.continuity();
    if (shown == Tracers.Continuity.BROKEN) {
      return holds(loaded, later.getFirst()) ? Tracers.Continuity.HELD : shown;
    }
    for (SnapshotFiles next : Stream.of(later.getFirst(), later.getLast()).distinct().toList()) {
      Tracers.Continuity found = between(loaded, next);
      if (found == Tracers.Continuity.BROKEN
          && shown == Tracers.Continuity.UNTRIED
          && isVouchedFor) {
        return found;
      } else if (found == Tracers.Continuity.BROKEN) {
        throw new InputError(
            "snapshot " + next.number(),
            "it is from another run: particles that shared a halo in snapshot %d are scattered in it"
                .formatted(loaded.snapshot()),
            SimulationRecord.OTHER_RUN);
      } else if (found == Tracers.Continuity.HELD) {
        shown = found;
      }
    }
    return shown;
  }

  private static Tracers.Continuity within(List<SnapshotFiles> snapshots) {
    return snapshots.reversed().stream()
        .skip(1)
        .findFirst()
        .flatMap(before -> draw(before, Tracers.Continuity.UNTRIED))
        .map(before -> between(before, snapshots.getLast()))
        .orElse(Tracers.Continuity.UNTRIED);
  }

  private static Tracers.Continuity between(Tracers earlier, SnapshotFiles later) {
    return later
        .groupedParticles()
        .keepTogether(earlier.particles())
        .map(together -> together ? Tracers.Continuity.HELD : Tracers.Continuity.BROKEN)
        .orElse(Tracers.Continuity.UNTRIED);
  }

  private static Optional<Tracers> draw(SnapshotFiles snapshot, Tracers.Continuity continuity) {
    return Optional.of(snapshot.groupedParticles().drawPairs())
        .filter(ids -> ids.length > 0)
        .map(ids -> Tracers.of(snapshot.number(), ids, continuity));
  }
}
