package org.accrete.formats.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * A data set has each of a simulation's relations for all of its snapshots or for none, since no
 * rule can tell a snapshot whose stars are unknown from one that has none.
 */
public final class PartialRelations {
  /** Those that a snapshot's files may be unable to give. */
  private static final List<RelationSchema> OPTIONAL =
      List.of(
          SimulationRelations.STAR,
          SimulationRelations.STELLAR,
          SimulationRelations.CATALOGUE,
          SimulationRelations.POSITION);

  private PartialRelations() {}

  /**
   * The relations that a load must leave out. Fails if the data set has one of them already, or if
   * catalogues have come that its snapshots went without.
   *
   * @param sources those of each snapshot
   * @param stored the names of the data set's relations, if it has other snapshots
   */
  public static Set<RelationSchema> of(
      List<SnapshotFiles> snapshots,
      List<? extends List<? extends RowSource>> sources,
      Optional<List<String>> stored) {
    Set<RelationSchema> partial = new HashSet<>();
    for (int index = 0; index < snapshots.size(); index++) {
      List<RelationSchema> given = sources.get(index).stream().map(RowSource::schema).toList();
      for (RelationSchema relation : OPTIONAL) {
        if (!given.contains(relation)) {
          partial.add(relation);
          if (stored.orElse(List.of()).contains(relation.relation())) {
            requireUsersOwn(relation, snapshots.get(index));
          }
        }
      }
      if (given.contains(SimulationRelations.CATALOGUE)
          && stored
              .filter(names -> !names.contains(SimulationRelations.CATALOGUE.relation()))
              .isPresent()) {
        throw new InputError(
            snapshots.get(index).paths().getLast().toString(),
            "the data set has no catalogue for its other snapshots",
            "Drop the data set, and load all of its snapshots again with their catalogues.");
      }
      stored.ifPresent(names ->
          given.stream().filter(each -> !names.contains(each.relation())).forEach(partial::add));
    }
    return partial;
  }

  /** SWIFT writes no stellar masses, so its users load their own. */
  private static void requireUsersOwn(RelationSchema relation, SnapshotFiles snapshot) {
    if (!relation.equals(SimulationRelations.STELLAR)
        || !ChunkHeader.read(snapshot.paths().getFirst()).isSwift()) {
      throw new InputError(
          snapshot.paths().getFirst().toString(),
          "the files of snapshot %d cannot give %s, which the data set has for its other snapshots"
              .formatted(snapshot.number(), relation.relation()),
          "Copy the snapshot with its stars' masses and its whole catalogue, or drop "
              + relation.relation()
              + " from the data set.");
    }
  }
}
