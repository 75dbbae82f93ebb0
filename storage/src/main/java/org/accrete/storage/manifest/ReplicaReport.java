package org.accrete.storage.manifest;

import java.util.List;
import java.util.Set;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;

/**
 * What a node has, measured against a {@link Manifest}.
 *
 * @param version the manifest's
 * @param completePartitions the partitions placed on this node, in any role, of which it holds
 *     every committed part that it should, verified and fsynced
 * @param repairedPartitions those too that lack only unavailable parts of irreplaceable or staged
 *     tables
 * @param incompleteTables the committed tables of which it lacks a part as an owner or a backup
 * @param fetchingCold those that it is fetching as a cold replica
 * @param unavailable parts that this node needs and that every node in the manifest says it lacks;
 *     it keeps asking, so they leave this set when a holder returns
 * @param keptDead the dead files that it has been told to keep
 */
public record ReplicaReport(
    long version,
    Set<Integer> completePartitions,
    Set<Integer> repairedPartitions,
    Set<Long> incompleteTables,
    Set<Long> fetchingCold,
    StandInReport standIns,
    Set<Part> unavailable,
    List<Part> keptDead,
    DiskUsage disk) {}
