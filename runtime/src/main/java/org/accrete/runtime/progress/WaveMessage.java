package org.accrete.runtime.progress;

import java.util.Map;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress;

/** What travels the tree of a stage's members: a wave down, and its echo up. */
public sealed interface WaveMessage {
  /** Names one wave. Later waves of an epoch have higher numbers. */
  record Id(long stage, long epoch, long number) {}

  Id id();

  /** What a wave should bring back besides its counts. */
  enum Gather {
    NOTHING,
    USAGE,
    SNAPSHOT,
    /** Those of a small answer, in case this wave confirms the fixpoint. */
    ROWS,
    SEALED
  }

  /**
   * News for every worker, and a request for its {@link WaveReport}.
   *
   * @param phase {@code SEALING} says that the fixpoint has been reached
   * @param generation to fire in from now on
   * @param drained the latest generation of which, with all before it, every batch is merged
   * @param checkpointed every partition's backups hold a checkpoint that covers this generation
   * @param wantsCheckpoints whether even a stage that could be recomputed must be checkpointed: see
   *     {@link CheckpointPolicy}
   * @param horizon the highest rank that may fire, in the stores that have a {@link
   *     DeltaSteppingWindow}
   * @param ordersByAge whether those stores must give up firing their best facts first
   * @param admitsCentres whether floods are short of pending facts, and so should begin more cells
   * @param pausesFiring whether nothing may fire, because of a {@link StagePause}
   * @param circulatingRows what the last wave counted, from which workers size their batches
   * @param snapshot the {@code firstTable} of the snapshot being taken, or {@link #NO_SNAPSHOT}
   * @param collectedBytes for the next leader: see {@link RepeatedRows}
   * @param usageForNextLeader now and then, what nobody would report to the next leader if this one
   *     were lost
   */
  record Wave(
      Id id,
      StageProgress.Phase phase,
      int generation,
      int drained,
      int checkpointed,
      boolean wantsCheckpoints,
      long horizon,
      boolean ordersByAge,
      boolean admitsCentres,
      boolean pausesFiring,
      long circulatingRows,
      long snapshot,
      Gather gather,
      long collectedBytes,
      Map<NodeId, WaveReport.NodeUsage> usageForNextLeader)
      implements WaveMessage {
    public static final long NO_SNAPSHOT = -1;
  }

  /** The sum of the reports of a worker, or of a node and all below it. */
  record Echo(Id id, WaveReport report) implements WaveMessage {}
}
