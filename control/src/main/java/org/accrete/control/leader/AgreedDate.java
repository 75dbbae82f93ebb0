package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The date by which tokens expire: the median of the wall clocks of up to five hosts, so that a
 * minority of wrong ones does not move it. Each change is logged with it too, if most of them
 * agree, so that a later leader can time an outage.
 */
final class AgreedDate {
  private static final int MOST_PEERS = 4;
  private static final long POLL_EVERY_MILLIS = 10_000;
  private static final long PATIENCE_MILLIS = 1_000;
  private static final long AGREEING_MILLIS = 2_000;

  private final LeaderContext context;
  private final WorkingState workingState;

  /** How far each peer's wall clock was ahead of this node's monotonic one. */
  private final Map<NodeId, Long> offsetMillis = new TreeMap<>();

  private final Set<NodeId> awaited = new HashSet<>();
  private long polledAtMillis;
  private long polledInEpoch;

  AgreedDate(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
    polledAtMillis = monotonicMillis() - POLL_EVERY_MILLIS;
  }

  void heard(NodeId peer, long wallMillis) {
    if (awaited.remove(peer)) {
      offsetMillis.put(peer, wallMillis - monotonicMillis());
      // A late answer may have waited out a pause of this node's, as all the others then did.
      if (monotonicMillis() - polledAtMillis < PATIENCE_MILLIS) {
        List<Long> dates = dates();
        workingState.setAgreedDate(
            Optional.of(dates.get(dates.size() / 2)).filter(median -> mostAgreeOn(median, dates)));
      }
    }
  }

  void step() {
    if (monotonicMillis() - polledAtMillis >= POLL_EVERY_MILLIS
        || polledInEpoch != workingState.state().epoch().number()) {
      poll();
    }
  }

  /** Goes on at once if most clocks agreed with this node's, and else once they have been read. */
  DeferredReply whenKnown(LongFunction<DeferredReply> next) {
    step();
    return new DeferredReply() {
      private @Nullable DeferredReply reply = tryToBegin();

      @Override
      public Optional<LeaderReply> poll() {
        reply = reply == null ? tryToBegin() : reply;
        return reply == null ? Optional.empty() : reply.poll();
      }

      private @Nullable DeferredReply tryToBegin() {
        return date().map(next::apply).orElse(null);
      }
    };
  }

  /** In order. */
  private List<Long> dates() {
    List<Long> dates = new ArrayList<>(List.of(context.wallClock().millis()));
    offsetMillis.values().forEach(offset -> dates.add(monotonicMillis() + offset));
    dates.sort(null);
    return dates;
  }

  private boolean mostAgreeOn(long wallMillis, List<Long> dates) {
    long agreeing =
        dates.stream().filter(date -> Math.abs(date - wallMillis) <= AGREEING_MILLIS).count();
    long unheard = awaited.stream().filter(peer -> !offsetMillis.containsKey(peer)).count();
    return 2 * agreeing > dates.size() + unheard;
  }

  private Optional<Long> date() {
    List<Long> dates = dates();
    boolean isKnown =
        mostAgreeOn(context.wallClock().millis(), dates)
            || awaited.isEmpty()
            || monotonicMillis() - polledAtMillis >= PATIENCE_MILLIS;
    return Optional.of(dates.get(dates.size() / 2)).filter(_ -> isKnown);
  }

  private void poll() {
    polledAtMillis = monotonicMillis();
    polledInEpoch = workingState.state().epoch().number();
    Set<String> hosts = new HashSet<>(Set.of(context.self().host()));
    awaited.clear();
    for (Member member : workingState.state().view().live()) {
      if (awaited.size() < MOST_PEERS && hosts.add(member.host())) {
        awaited.add(member.id());
      }
    }
    offsetMillis.keySet().retainAll(awaited);
    for (NodeId peer : awaited.stream().sorted().toList()) {
      context.sender().send(peer, new ControlMessage.Probe());
    }
  }

  private long monotonicMillis() {
    return context.scheduler().nanos() / 1_000_000;
  }
}
