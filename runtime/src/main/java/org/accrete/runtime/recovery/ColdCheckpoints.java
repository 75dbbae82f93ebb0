package org.accrete.runtime.recovery;

import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * Whether a partition's checkpoints also go to a cold replica, so that its progress outlives the
 * disks of its owner and its backup together.
 *
 * <p>That copy must not make a short stage or a single crash dearer. So it begins only when the
 * partition has been left in peace for a while, and it is given up once any checkpoint is slow or
 * refused.
 */
final class ColdCheckpoints {
  /** To repeat a younger stage whole takes less than a minute. */
  private static final long PEACE_NANOS = 35_000_000_000L;

  private Optional<NodeId> replica = Optional.empty();
  private long peaceSinceNanos;
  private boolean begun;
  private boolean givenUp;

  void follow(List<NodeId> cold, boolean afterFault, long nowNanos) {
    Optional<NodeId> first = cold.stream().findFirst();
    if (!first.equals(replica)) {
      replica = first;
      begun = false;
      givenUp = false;
      peaceSinceNanos = nowNanos;
    } else if (afterFault) {
      peaceSinceNanos = nowNanos;
    }
  }

  void beginIfDue(long nowNanos) {
    begun |= nowNanos - peaceSinceNanos > PEACE_NANOS;
  }

  void giveUp(long nowNanos) {
    givenUp |= begun;
    peaceSinceNanos = nowNanos;
  }

  Optional<NodeId> receiver() {
    return replica.filter(_ -> begun && !givenUp);
  }
}
