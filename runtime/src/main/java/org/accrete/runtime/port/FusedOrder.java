package org.accrete.runtime.port;

import java.util.List;
import java.util.Map;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.table.Part;

/**
 * One attempt at a small query. It reads only immutable files and changes nothing, so it belongs to
 * no epoch, and may be made any number of times on any nodes.
 *
 * @param plan the id of its {@link Plan}
 * @param given by relation, encoded {@code RowBlock}s
 * @param copies by table, how many of a partition's owner, backups and cold replicas, in that
 *     order, are likely to have its parts
 * @param budgetRows how many stored rows it may fetch. All its other limits are in proportion
 */
public record FusedOrder(
    long plan, Map<String, List<byte[]>> given, Map<Long, Integer> copies, int budgetRows) {
  /** The most memory that an attempt takes, for each row of its budget. */
  public static final int BYTES_PER_ROW = 1024;

  /** Of its given rows, which travel with heartbeats. */
  public static final int MOST_GIVEN_BYTES = 1 << 20;

  /**
   * Nothing of an attempt is saved, so it must be short beside the minute that a crash may cost.
   */
  public static final long LONGEST_NANOS = 5_000_000_000L;

  /**
   * A plan with the files that it reads. Nodes keep these, so each is sent to a node only once.
   *
   * @param id never used for another, by any leader
   * @param partitions how many there were when the tables were laid out
   */
  public record Plan(long id, FusedPlan fused, int partitions, Map<Long, List<Part>> parts) {}
}
