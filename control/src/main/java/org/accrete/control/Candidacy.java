package org.accrete.control;

import java.util.Optional;
import java.util.OptionalLong;
import org.accrete.control.leader.Leader;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.tree.Relay;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Leader} whenever consensus says that this coordinator leads, and ends it after.
 */
final class Candidacy {
  private final LeaderContext context;
  private final Relay relay;
  private @Nullable Leader leader;
  private long term;
  private long reigns;
  private long retryAt = Long.MIN_VALUE;

  Candidacy(LeaderContext context, Relay relay) {
    this.context = context;
    this.relay = relay;
  }

  Optional<Leader> leader() {
    return Optional.ofNullable(leader);
  }

  void step() {
    OptionalLong leading = context.consensus().leadingTerm();
    long now = context.scheduler().nanos();
    if (leader != null && (leader.isDeposed() || !leading.equals(OptionalLong.of(term)))) {
      leader = null;
      retryAt = now + context.timings().heartbeatNanos();
    }
    if (leader == null && leading.isPresent() && now >= retryAt) {
      term = leading.getAsLong();
      OptionalLong silentNanos = relay.pingedAt().stream().map(at -> now - at).findAny();
      leader =
          new Leader(context, context.self().incarnation() + ++reigns, silentNanos, relay::update);
    }
    if (leader != null) {
      leader.step();
    }
  }
}
