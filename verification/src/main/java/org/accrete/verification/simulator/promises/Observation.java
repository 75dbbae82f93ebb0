package org.accrete.verification.simulator.promises;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryResult;
import org.accrete.core.table.Part;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Value;

/** Something that a client, or whoever injects the faults, saw or did. */
public sealed interface Observation {
  /** A query was accepted. */
  record Submitted(long query, Example example) implements Observation {}

  /** A client is about to cancel the query. */
  record Cancelling(long query) implements Observation {}

  /** A query's status was returned. */
  record Reported(QueryReport status) implements Observation {}

  /**
   * A snapshot or a result was read to its end.
   *
   * @param askedAt when it was asked for, and {@code answeredAt} when that request returned
   */
  record Fetched(
      QueryResult result, Map<String, List<List<Value>>> rows, long askedAt, long answeredAt)
      implements Observation {}

  /**
   * The rows of a snapshot that had been handed out were said not to exist.
   *
   * @param ageNanos since it was asked for
   * @param laterSnapshots at most this many had been taken since
   */
  record SnapshotMissing(QueryResult snapshot, long ageNanos, long laterSnapshots)
      implements Observation {}

  /** A request was refused for good. */
  record Refused(String request, String reason) implements Observation {}

  /**
   * After the faults, a data set was read whole.
   *
   * @param acknowledged the rows of its acknowledged loads, by relation
   */
  record ReadBack(Map<String, Set<List<Value>>> acknowledged, Map<String, Set<List<Value>>> found)
      implements Observation {}

  /** A fault was injected, and will be undone after {@code nanos}. */
  record FaultInjected(FaultSeverity severity, long nanos) implements Observation {}

  /** From now on, the disks may be too small for what is asked of them. */
  record DisksLimited() implements Observation {}

  /** The list of all queries, after every client has finished. */
  record Listed(List<QueryReport> queries) implements Observation {}

  /**
   * The faults stopped long ago.
   *
   * @param waiting the requests that clients are still making
   */
  record Overdue(List<String> waiting) implements Observation {}

  /** The cluster has had time to repair itself. */
  record Settled(ClusterReport cluster, int liveNodes) implements Observation {}

  /** The files of a data set's part were counted, while the status was whole. */
  record CopiesCounted(Part part, long hosts, int claimed) implements Observation {}

  /** What live nodes hold long after every query ended and every data set was dropped. */
  record Emptied(long memoryBytes, List<String> strayFiles) implements Observation {}

  /** What a fault may excuse. */
  enum FaultSeverity {
    /** One host stopped: it excuses a little time. */
    CRASH,
    /** One host is gone for good, and the others must do its share. */
    DESTRUCTION,
    /** Several hosts stopped, and kept what they had synced: it excuses a minute. */
    OUTAGE,
    /** Checkpoints were lost on several hosts, so a stage may have to start again. */
    LOST_CHECKPOINTS,
    /** Some nodes cannot reach others, so several may be evicted at once. */
    PARTITION,
    /** A node is slow or hung, which excuses only the time that it takes to route round it. */
    SICKNESS,

    /** Anything else that excuses only time. */
    DISTURBANCE,
    /** A disk or memory was full, which may fail the operation that met it. */
    SHORTAGE,
    /**
     * More was destroyed than can be survived, which excuses any delay, and a failure that says
     * why.
     */
    DISASTER
  }
}
