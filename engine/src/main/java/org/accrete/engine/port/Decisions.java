package org.accrete.engine.port;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.base.world.NodeId;
import org.accrete.language.plan.Fault;

/**
 * What the leader's engine asks the coordinators to commit. Calls come from an engine thread and
 * must not block. Each is repeated about once a second until the {@link Orders} show its effect,
 * and must be ignored unless its epoch is still the current one when it is applied.
 */
public interface Decisions {
  /** Add this to the stage's rewinds, unless it already has one for that epoch. */
  void rewind(long stage, Rewind rewind);

  /** The stage reached its fixpoint, and every part of its tables is durable. */
  void sealed(long stage, long epoch, Map<Integer, Written> stores, Set<Fault> faults);

  /** The snapshot that was ordered with this {@code firstTable} is durable. */
  void snapshotTaken(long stage, long epoch, long firstTable, Map<Integer, Written> stores);

  /** That snapshot cannot be taken. The stage goes on. */
  void snapshotRefused(long stage, long epoch, long firstTable, String reason);

  /** The stage cannot go on: it passed its quota, or met a full disk. */
  void failed(long stage, long epoch, String reason);

  /** Nothing has moved for seconds although work remains, so a frame was lost: start an epoch. */
  void stuck(long stage, long epoch);

  /** One store's table. */
  record Written(List<Durable> parts, Statistics statistics) {}

  /** A part, and the nodes that have fsynced it or, if it is an index's, written it. */
  record Durable(Part part, List<NodeId> holders) {}
}
