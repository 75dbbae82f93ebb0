package org.accrete.control;

import java.util.Optional;
import java.util.OptionalLong;
import org.accrete.control.leader.Leader;
import org.accrete.control.membership.Succession;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.tree.Relay;
import org.accrete.control.tree.Vigil;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Leader} whenever consensus says that this coordinator leads, and ends it after.
 */
final class Candidacy {
  private final LeaderContext context;
  private final Relay relay;
  private final Vigil vigil;
  private @Nullable Leader leader;
  private long term;
  private long reigns;
  private long retryAt = Long.MIN_VALUE;

  Candidacy(LeaderContext context, Relay relay) {
    this.context = context;
    this.relay = relay;
    this.vigil = new Vigil(context.consensus()::suspect, context.timings(), context.scheduler());
  }

  Optional<Leader> leader() {
    return Optional.ofNullable(leader);
  }

  Vigil vigil() {
    return vigil;
  }

  void step() {
    vigil.step();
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
          new Leader(
              context,
              context.self().incarnation() + ++reigns,
              new Succession(silentNanos, vigil.handOver()),
              relay::update);
    }
    if (leader != null) {
      leader.step();
    }
  }
}
