package org.accrete.control.tree;

import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.Timings;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the roll call: it holds the leader to the limit that the leader sets for
 * everyone else. It only hastens an election, for which a quorum must have lost the leader.
 */
public final class LeaderWatchdog {
  private final ObjLongConsumer<NodeId> suspect;
  private final Timings timings;
  private final PauseFreeClock clock;
  private @Nullable NodeId leader;
  private long limitNanos;
  private long calledAt;

  /** Tells {@code suspect} of an overdue leader and its limit, at every step while it is. */
  public LeaderWatchdog(ObjLongConsumer<NodeId> suspect, Timings timings, Scheduler scheduler) {
    this.suspect = suspect;
    this.timings = timings;
    this.clock = new PauseFreeClock(scheduler, timings.fastProbeNanos());
  }

  public void probed(NodeId from, ControlMessage.FastProbe fastProbe) {
    leader = fastProbe.limitNanos() < timings.silenceNanos() ? from : null;
    limitNanos = fastProbe.limitNanos();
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
