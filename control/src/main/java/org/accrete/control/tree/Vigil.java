package org.accrete.control.tree;

import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.control.message.Message;
import org.accrete.control.port.Timings;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the roll call: it holds the leader to the limit that the leader sets for
 * everyone else. It only hastens an election, for which a quorum must have lost the leader.
 */
public final class Vigil {
  private final ObjLongConsumer<NodeId> suspect;
  private final Timings timings;
  private final WakingClock clock;
  private @Nullable NodeId leader;
  private long limitNanos;
  private long calledAt;

  /** Tells {@code suspect} of an overdue leader and its limit, at every step while it is. */
  public Vigil(ObjLongConsumer<NodeId> suspect, Timings timings, Scheduler scheduler) {
    this.suspect = suspect;
    this.timings = timings;
    this.clock = new WakingClock(scheduler, timings.rollNanos());
  }

  public void called(NodeId from, Message.Roll roll) {
    leader = roll.limitNanos() < timings.silenceNanos() ? from : null;
    limitNanos = roll.limitNanos();
    calledAt = clock.nanos();
  }

  public void step() {
    long silentNanos = clock.nanos() - calledAt;
    if (silentNanos > 2 * timings.silenceNanos()) {
      leader = null;
    } else if (leader != null && silentNanos >= limitNanos) {
      suspect.accept(leader, limitNanos);
    }
  }

  /** The limit of a roll call that was broken off, for a successor to carry on with. */
  public OptionalLong handOver() {
    OptionalLong limit = leader == null ? OptionalLong.empty() : OptionalLong.of(limitNanos);
    leader = null;
    return limit;
  }
}
