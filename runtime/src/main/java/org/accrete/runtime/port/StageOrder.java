package org.accrete.runtime.port;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.table.Part;

/**
 * A stage that should be running. Only {@code rewinds}, {@code snapshot} and {@code suspended}
 * change in its life.
 *
 * @param id never used again
 * @param analyst workers share their time equally between analysts
 * @param inputs the parts of each table that the plan reads; an empty partition has none
 * @param firstTable store i is sealed as table {@code firstTable + i}
 * @param rewinds one for each epoch in which the stage has run, oldest first, starting with {@link
 *     Rewind#start}; it fires only while the last one's epoch is the current one
 * @param quotaBytes the most that its stores may hold on all nodes together
 * @param suspended whether it must fire nothing for now. Merges, checkpoints and snapshots go on
 * @param afterFault whether its query had met a fault before the stage began
 * @param lostParts if there are any, the stage has run before, and seals only these again
 * @param firstOwners by partition, the {@link #numbered} node that would have begun the stage with
 *     it, had its query met no fault. Empty in a rebuild, which has kept the limit once
 */
public record StageOrder(
    long id,
    String analyst,
    StagePlan plan,
    Map<Long, List<Part>> inputs,
    long firstTable,
    List<Rewind> rewinds,
    long quotaBytes,
    Optional<Snapshot> snapshot,
    boolean suspended,
    boolean afterFault,
    List<Part> lostParts,
    List<Integer> firstOwners) {
  /** Numbers the nodes from 0, in the order in which they first occur. */
  public static List<Integer> numbered(List<NodeId> owners) {
    Map<NodeId, Integer> numbers = new HashMap<>();
    owners.forEach(owner -> numbers.putIfAbsent(owner, numbers.size()));
    return owners.stream().map(owner -> numbers.getOrDefault(owner, 0)).toList();
  }

  /** Whether the partition is to write a part for this store, if it has any rows. */
  public boolean seals(int store, int partition) {
    return plan.stores().get(store).seal().isPresent()
        && (lostParts.isEmpty()
            || lostParts.stream()
                .anyMatch(
                    part -> part.table() == firstTable + store && part.partition() == partition));
  }

  /**
   * A request to write what the {@code Seal.Shown} stores hold now, each merged with its previous
   * snapshot so that nothing shown before can be taken back.
   *
   * @param firstTable store i is written as table {@code firstTable + i}; also names the request
   * @param previous by store, the parts of this stage's last committed snapshot
   */
  public record Snapshot(long firstTable, Map<Integer, List<Part>> previous) {}
}
