package org.accrete.storage.manifest;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;

/**
 * What the coordinators have committed about files. A node is told the whole of it after each
 * change.
 *
 * <p>A table id is first unissued, then open, then perhaps committed, then dead, and never goes
 * back. Only an open table gains parts: appending takes a new id. That is why a stale manifest can
 * make a node keep too much, but never too little.
 *
 * @param version rises with every change, and means the same on every node
 * @param hosts the host of each node that can be talked to now, in the same order everywhere
 * @param domains the rack of each of those nodes, or a name for its host if it has no rack
 * @param sick those of the nodes that hold no partitions because they are slow or hung
 * @param copies on how many hosts a new part must be: 2, or 1 if the cluster only ever had one
 * @param committed every part to keep and repair, by {@link Part#table}; an open load lists some
 * @param open tables that are being written: by a load, a stage or a snapshot
 * @param staged tables that a client or a stage can make again, and that only a partition's owner
 *     keeps
 * @param irreplaceable tables that a partition's cold replicas keep too
 * @param nextTable the lowest id that has not been issued
 */
public record Manifest(
    long version,
    List<Replicas> placement,
    Map<NodeId, String> hosts,
    Map<NodeId, String> domains,
    Set<NodeId> sick,
    int copies,
    Map<Long, List<Part>> committed,
    Set<Long> open,
    Set<Long> staged,
    Set<Long> irreplaceable,
    long nextTable) {

  /** What a node assumes until it is told: nothing is wanted, and nothing is dead. */
  public static final Manifest UNKNOWN =
      new Manifest(
          -1, List.of(), Map.of(), Map.of(), Set.of(), 2, Map.of(), Set.of(), Set.of(), Set.of(),
          0);

  /** Once true, true by every later manifest too. */
  public boolean isDead(long table) {
    return table < nextTable && !open.contains(table) && !committed.containsKey(table);
  }
}
