package org.accrete.control.message;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.storage.manifest.StandInReport;

/**
 * What a node says of its files. All the sets are empty when all is well, so reports are sent only
 * after a new report version and while copies are being made.
 *
 * @param serial orders one node's reports
 * @param partial partitions placed on it, in any role, of which it lacks some part
 * @param repairing those of them that lack more than lost parts of data sets, answers and staged
 *     tables
 * @param lacking the tables of which it lacks a part as an owner or a backup
 * @param fetchingCold the tables that it is fetching as a cold replica
 * @param lost the parts that it needs, and that no live node has
 * @param unknownRecords after a recovery, the files of data sets' records and of archives that the
 *     log lacks
 * @param uncheckpointed by partition that it follows, the oldest running stage that it could not
 *     yet take over; and by partition that it owns, the oldest in which it left a backup behind
 * @param usageOfLoads what each load that is being counted has cost this node
 */
public record FileReport(
    NodeId node,
    long reportVersion,
    long serial,
    Set<Integer> partial,
    Set<Integer> repairing,
    Set<Long> lacking,
    Set<Long> fetchingCold,
    StandInReport standIns,
    List<Part> lost,
    List<Part> unknownRecords,
    Map<Integer, Long> uncheckpointed,
    DiskUsage disk,
    Map<Long, ResourceUsage> usageOfLoads) {

  public FileReport numbered(long next, Map<Long, ResourceUsage> usage) {
    return new FileReport(
        node,
        reportVersion,
        next,
        partial,
        repairing,
        lacking,
        fetchingCold,
        standIns,
        lost,
        unknownRecords,
        uncheckpointed,
        disk,
        usage);
  }

  /** The tables of the lost parts. */
  public Set<Long> unavailable() {
    return lost.stream().map(Part::table).collect(Collectors.toCollection(TreeSet::new));
  }
}
