package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
 */
public record LoadRequest(
    @Tag(1) String requestId,
    @Tag(2) String dataset,
    @Tag(3) List<RelationSchema> relations,
    @Tag(4) boolean append,
    @Tag(5) List<String> clusterBy,
    @Tag(6) boolean repeatable,
    @Tag(7) Optional<SimulationLoad> simulation) {

  /** A load whose rows stay in the order in which they come. */
  public LoadRequest(
      String requestId, String dataset, List<RelationSchema> relations, boolean append) {
    this(requestId, dataset, relations, append, List.of(), false, Optional.empty());
  }

  /** For each relation that is to be clustered, the position of its key. */
  public Map<String, Integer> clusterKeys() {
    Map<String, Integer> keys = new TreeMap<>();
    for (RelationSchema relation : relations) {
      clusterBy.stream()
          .filter(relation.columns()::contains)
          .findFirst()
          .ifPresent(name -> keys.put(relation.relation(), relation.columns().indexOf(name)));
    }
    return keys;
  }
}
