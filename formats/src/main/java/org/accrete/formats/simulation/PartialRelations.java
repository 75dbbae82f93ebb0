package org.accrete.formats.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.FieldPattern;

/**
 * A data set has each of a simulation's relations for all of its snapshots or for none, since no
 * rule can tell a snapshot whose stars are unknown from one that has none. The fields that a user
 * chooses are another matter ({@link FieldChoice}).
 */
final class PartialRelations {
  /** Those that a snapshot's files may be unable to give. */
  private static final List<RelationSchema> OPTIONAL =
      List.of(
          SimulationRelations.STAR,
          SimulationRelations.STELLAR,
          SimulationRelations.CATALOGUE,
          SimulationRelations.POSITION);

  /** Those that are empty if no snapshot's catalogue has the quantity. */
  private static final List<RelationSchema> MEASURED =
      List.of(SimulationRelations.POSITION, SimulationRelations.VELOCITY);

  private PartialRelations() {}

  /**
   * The relations that a load must leave out. Fails if the data set has one of them already, or if
   * catalogues have come that its snapshots went without.
   *
   * @param sources those of each snapshot
   * @param stored the data set's relations and their numbers of rows, if it has other snapshots
   */
  static Set<RelationSchema> of(
      List<SnapshotFiles> snapshots,
      List<? extends List<? extends RowSource>> sources,
      Optional<Map<String, Long>> stored,
      boolean subhaloes) {
    Set<RelationSchema> partial = new HashSet<>();
    for (int index = 0; index < snapshots.size(); index++) {
      List<RelationSchema> given = sources.get(index).stream().map(RowSource::schema).toList();
      for (RelationSchema relation : OPTIONAL) {
        if (!given.contains(relation)) {
          partial.add(relation);
          if (stored.orElse(Map.of()).containsKey(relation.relation())) {
            requireUsersOwn(relation, snapshots.get(index));
          }
        }
      }
      if (given.contains(SimulationRelations.CATALOGUE)
          && stored
              .filter(rows -> !rows.containsKey(SimulationRelations.CATALOGUE.relation()))
              .isPresent()) {
        throw new InputError(
            snapshots.get(index).paths().getLast().toString(),
            "the data set has no catalogue for its other snapshots",
            "Drop the data set, and load all of its snapshots again with their catalogues.");
      }
      if (stored.isPresent()) {
        Set<String> names = stored.get().keySet();
        given.stream()
            .filter(
                each -> !names.contains(each.relation()) && !FieldPattern.isField(each.relation()))
            .forEach(partial::add);
      }
    }
    for (RelationSchema relation : MEASURED) {
      if (isMeasuredInPart(relation, snapshots, sources, stored.orElse(Map.of()), subhaloes)) {
        partial.add(relation);
      }
    }
    return partial;
  }

  /** Fails if the data set has rows of the relation, and some of the new haloes would have none. */
  private static boolean isMeasuredInPart(
      RelationSchema relation,
      List<SnapshotFiles> snapshots,
      List<? extends List<? extends RowSource>> sources,
      Map<String, Long> stored,
      boolean subhaloes) {
    boolean isStored = stored.getOrDefault(relation.relation(), 0L) > 0;
    boolean someHave = false;
    boolean someLack =
        !isStored && stored.getOrDefault(SimulationRelations.CATALOGUE.relation(), 0L) > 0;
    for (int index = 0; index < snapshots.size(); index++) {
      List<? extends RowSource> given = sources.get(index);
      if (hasSplits(given, relation)) {
        someHave = true;
      } else if (hasSplits(given, SimulationRelations.CATALOGUE)) {
        someLack = true;
        // The codes give whole groups no velocity, so a stored one is the user's own.
        if (isStored && (relation.equals(SimulationRelations.POSITION) || subhaloes)) {
          throw cannotGive(relation, snapshots.get(index));
        }
      }
    }
    return someHave && someLack;
  }

  private static boolean hasSplits(List<? extends RowSource> given, RelationSchema relation) {
    return given.stream().anyMatch(each -> each.schema().equals(relation) && each.splits() > 0);
  }

  /** SWIFT writes no stellar masses, so its users load their own. */
  private static void requireUsersOwn(RelationSchema relation, SnapshotFiles snapshot) {
    if (!relation.equals(SimulationRelations.STELLAR)
        || !ChunkHeader.read(snapshot.paths().getFirst()).isSwift()) {
      throw cannotGive(relation, snapshot);
    }
  }

  private static InputError cannotGive(RelationSchema relation, SnapshotFiles snapshot) {
    return new InputError(
        snapshot.paths().getFirst().toString(),
        "the files of snapshot %d cannot give %s, which the data set has for its other snapshots"
            .formatted(snapshot.number(), relation.relation()),
        "Copy the snapshot with its stars, their masses and its whole catalogue, or drop "
            + relation.relation()
            + " from the data set.");
  }
}
