package org.accrete.core.time;

import java.util.List;

/** What a node counts beside its time. */
public enum Tally {
  /** Frames of facts, waves, checkpoints and files that it sent to other nodes. */
  FRAMES,
  /** All bytes that it sent to other nodes. */
  SENT_BYTES,
  /** Of those, the facts that it sent to a relay, or sent on as a relay. */
  RELAYED_BYTES,
  /** Of those, the checkpoints. */
  CHECKPOINT_BYTES,
  WRITTEN_BYTES,
  /** The vectors in which workers took in rows. */
  VECTORS,
  VECTOR_ROWS,
  /** For how long more than one stage or load was running. */
  SHARED_MILLIS;

  public static final List<Tally> ALL = List.of(values());
}
