package org.accrete.client.api;

import java.util.List;
import org.accrete.core.env.ClusterSize;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/cluster}.
 *
 * @param url the console, on the node that answered
 * @param ready whether the cluster has formed and takes loads and queries
 * @param underReplicated how many partitions lack a copy that the hosts which are up could hold
 * @param moving how many partitions are being handed to another node
 * @param redundant false on a one-host cluster, where no second copy can exist
 * @param copies on how many hosts loaded and saved data should be
 * @param copiesPossible less than {@code copies} while too few hosts are up and have room
 * @param degraded whether a node is sick, some data lacks a copy, the log is on one host, or a
 *     coordinator cannot vote
 * @param warnings for the operator: lost data, full disks, sick nodes, coordinators that cannot
 *     vote, and nodes that are kept out
 * @param redundancyWarning why the loss of some one host would be too much, if it would
 */
public record ClusterStatus(
    String url,
    long epoch,
    boolean ready,
    int partitions,
    int underReplicated,
    int moving,
    boolean redundant,
    int copies,
    int copiesPossible,
    List<Member> nodes,
    String clusterId,
    boolean degraded,
    int coordinators,
    int coordinatorsVoting,
    List<LostRelation> lost,
    List<String> warnings,
    @Nullable String redundancyWarning) {

  /** Whether the member takes work, and is not spared it. */
  public boolean sendsWorkTo(Member member) {
    return member.takesWork() && !spares(member);
  }

  /** Whether the member is left to coordinate a large cluster, and so needs no partitions. */
  public boolean spares(Member member) {
    return member.coordinator() && ClusterSize.sparesCoordinator(member.threads(), nodes.size());
  }

  /** A stored relation of which some part is on no node that is up. */
  public record LostRelation(String dataset, String relation) {}

  /**
   * One node.
   *
   * @param id the {@code HOST:PORT} at which it also answers this API
   * @param name what logs and warnings call it, which is its id unless it has moved
   * @param partitions how many it owns
   * @param owned their numbers, by which its files and the reasons for a stall name them
   * @param held how many it keeps files of; a draining node may be stopped when this is 0, it is no
   *     coordinator, and nothing is under-replicated
   * @param sick what is slow or hung in it, if anything is
   */
  public record Member(
      String id,
      String name,
      String host,
      @Nullable String rack,
      long pid,
      String dataDir,
      State state,
      boolean coordinator,
      boolean leader,
      boolean draining,
      int threads,
      int partitions,
      List<Integer> owned,
      int held,
      @Nullable Resource sick,
      @Nullable String sickReason) {
    /** Whether it is up and not sick, and so worth sending work to. */
    public boolean takesWork() {
      return state == State.UP && sick == null;
    }
  }

  /** What can be slow or hung in a sick node. */
  public enum Resource {
    PROCESSOR,
    DISK,
    LINK
  }

  /** Whether a node takes part in queries. */
  public enum State {
    UP,
    JOINING,
    DOWN
  }
}
