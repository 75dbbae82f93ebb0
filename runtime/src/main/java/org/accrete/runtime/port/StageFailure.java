package org.accrete.runtime.port;

import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * Why a stage cannot go on as it is.
 *
 * @param node where it happened
 * @param reason in words for the analyst
 */
public record StageFailure(Kind kind, NodeId node, String reason) {

  /** What it takes to go on, the gravest first. */
  public enum Kind {
    /** The query fails. */
    FATAL,
    /**
     * A worker has lost its partitions for want of memory. The query fails, if the news is fresh.
     */
    MEMORY_FULL,
    /** A worker has lost its partitions for want of disk. A new epoch helps once there is room. */
    DISK_FULL,
    /** A worker met a bad block and has dropped its partitions, as if it had crashed. */
    CORRUPT_INPUT
  }

  /** Whether the stage's other partitions are unharmed, so that a new epoch can recover it. */
  public boolean endsWithEpoch() {
    return kind != Kind.FATAL;
  }

  /** The one to act on, if two workers fail. */
  public static Optional<StageFailure> moreSevere(
      Optional<StageFailure> one, Optional<StageFailure> other) {
    return other.isEmpty() || (one.isPresent() && one.get().kind.compareTo(other.get().kind) <= 0)
        ? one
        : other;
  }
}
