package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.wire.Tag;

/**
 * The start of a load.
 *
 * @param requestId chosen at random by the client, and kept when it repeats the request
 * @param relations every relation that the load brings, even with no rows
 * @param append add rows to the data set's relations; otherwise the data set may exist already, but
 *     none of these relations may
 * @param clusterBy names of columns; each relation is clustered by the first of them that it has
 * @param repeatable whether the client can have any block stored again until the load is committed
 * @param simulation where the rows come from, if they are a simulation's snapshots
 * @param clusterByRelation columns for single relations, as a backup records them
 * @param tags those of a backup, oldest first
 * @param histories those of a backup's relations
 */
public record LoadRequest(
    @Tag(1) String requestId,
    @Tag(2) String dataset,
    @Tag(3) List<RelationSchema> relations,
    @Tag(4) boolean append,
    @Tag(5) List<String> clusterBy,
    @Tag(6) boolean repeatable,
    @Tag(7) Optional<SimulationLoad> simulation,
    @Tag(8) Map<String, String> clusterByRelation,
    @Tag(9) Optional<Removal> removal,
    @Tag(10) List<RestoredTag> tags,
    @Tag(11) Map<String, RelationHistory> histories) {
  /** A load that only adds rows. */
  public LoadRequest(
      String requestId,
      String dataset,
      List<RelationSchema> relations,
      boolean append,
      List<String> clusterBy,
      boolean repeatable,
      Optional<SimulationLoad> simulation,
      Map<String, String> clusterByRelation) {
    this(
        requestId,
        dataset,
        relations,
        append,
        clusterBy,
        repeatable,
        simulation,
        clusterByRelation,
        Optional.empty(),
        List.of(),
        Map.of());
  }

  /** A load with the default layouts, whose blocks cannot be sent again. */
  public LoadRequest(
      String requestId, String dataset, List<RelationSchema> relations, boolean append) {
    this(requestId, dataset, relations, append, List.of(), false, Optional.empty(), Map.of());
  }

  /** The same load, which changes all these relations. It appends to what it leaves of them. */
  public LoadRequest removing(Removal removed, List<RelationSchema> changed) {
    List<String> others =
        changed.stream()
            .filter(each -> !relations.contains(each))
            .map(RelationSchema::relation)
            .toList();
    return new LoadRequest(
        requestId,
        dataset,
        changed,
        true,
        clusterBy,
        repeatable,
        simulation.map(run -> run.withoutRowsOf(others)),
        clusterByRelation,
        Optional.of(removed),
        tags,
        Map.of());
  }

  public LoadRequest appending() {
    return new LoadRequest(
        requestId,
        dataset,
        relations,
        true,
        clusterBy,
        repeatable,
        simulation,
        clusterByRelation,
        removal,
        tags,
        Map.of());
  }

  public List<Integer> removedSnapshots() {
    return removal.map(Removal::snapshots).orElse(List.of());
  }

  public boolean replacesRelations() {
    return removal.isPresent() && removedSnapshots().isEmpty();
  }

  /** For each relation whose key is named, the position of that column. */
  public Map<String, Integer> clusterKeys() {
    Map<String, Integer> keys = new TreeMap<>();
    for (RelationSchema relation : relations) {
      Stream.concat(
              clusterBy.stream(), Stream.ofNullable(clusterByRelation.get(relation.relation())))
          .filter(relation.columns()::contains)
          .findFirst()
          .ifPresent(name -> keys.put(relation.relation(), relation.columns().indexOf(name)));
    }
    return keys;
  }
}
