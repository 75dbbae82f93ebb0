package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.Timings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.tree.PauseFreeClock;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Notices silence sooner than the {@link FailureDetector}, when waiting would cost more than being
 * wrong. That is in a small cluster while a young query runs: the leader then calls on every member
 * itself, many times a heartbeat, and bears only a few times the worst delay lately seen.
 *
 * <p>Invariant: haste never costs a partition its last holder. It evicts the nodes of one host,
 * only if every partition had a whole copy on another, and only while all other hosts answer.
 */
final class FastFailureDetector {
  /** A query bears a silence of this fraction of its age, since it hardly shows. */
  private static final int AGE_PER_SILENCE = 16;

  /** A leader that has learnt to be patient is probably short of time, so it calls less often. */
  private static final int CALLS_PER_SILENCE = 12;

  private record Verdict(String host, long silentSince, long at) {}

  private final Supplier<ClusterView> view;
  private final BooleanSupplier allHaveTwoCopies;
  private final Timings timings;
  private final Scheduler scheduler;
  private final PauseFreeClock clock;
  private final ControlSender sender;
  private final DecayingDelayBound delayBound;
  private final Map<NodeId, Long> unansweredSince = new TreeMap<>();
  private @Nullable Verdict last;
  private boolean calling;
  private boolean whole;
  private long callAt;
  private long steppedAt;

  FastFailureDetector(
      Supplier<ClusterView> view,
      BooleanSupplier allHaveTwoCopies,
      Timings timings,
      Scheduler scheduler,
      ControlSender sender,
      OptionalLong inheritedLimitNanos) {
    this.view = view;
    this.allHaveTwoCopies = allHaveTwoCopies;
    this.timings = timings;
    this.scheduler = scheduler;
    this.clock = new PauseFreeClock(scheduler, timings.fastProbeNanos());
    this.sender = sender;
    this.steppedAt = scheduler.nanos();
    this.delayBound =
        new DecayingDelayBound(inheritedLimitNanos.orElse(0), timings.silenceNanos(), steppedAt);
  }

  /** Carries on the roll call of a leader that fell silent during it. */
  void succeed(NodeId predecessor, long silentNanos) {
    view.get()
        .findLive(predecessor)
        .ifPresent(member -> {
          long now = clock.nanos();
          unansweredSince.put(predecessor, now - silentNanos);
          last = new Verdict(member.host(), now - silentNanos, now - silentNanos);
        });
  }

  void heard(NodeId node) {
    Long since = unansweredSince.remove(node);
    if (since != null) {
      delayBound.observe(clock.nanos() - since, scheduler.nanos());
    }
  }

  /**
   * An evicted node answers after all. If a little patience would have done, and the query has not
   * finished without it, that was a mistake, and there is more patience from now on.
   */
  void heardTooLate() {
    long now = clock.nanos();
    if (calling && last != null && now - last.at < (last.at - last.silentSince) / 2) {
      delayBound.observe(now - last.silentSince, scheduler.nanos());
    }
  }

  void forget(NodeId node) {
    unansweredSince.remove(node);
    whole = false;
  }

  /**
   * Calls the roll if it is time, and returns those that are lost by now.
   *
   * @param ageNanos of the oldest unfinished query, if there is one
   */
  List<FailureDetector.Failure> step(OptionalLong ageNanos) {
    long now = clock.nanos();
    long stalledNanos = scheduler.nanos() - steppedAt - timings.fastProbeNanos();
    steppedAt = scheduler.nanos();
    delayBound.observe(stalledNanos, steppedAt);
    long wanted =
        Math.max(timings.leastSilenceNanos(), ageNanos.orElse(Long.MAX_VALUE) / AGE_PER_SILENCE);
    if (wanted >= timings.silenceNanos() || view.get().live().size() > timings.fanOut() + 1) {
      stop();
      return List.of();
    }
    long limit = Math.max(wanted, delayBound.nanos(steppedAt));
    if (now >= callAt) {
      call(now, limit);
    }
    return judge(now, limit);
  }

  private void call(long now, long limit) {
    ClusterView members = view.get();
    calling = true;
    callAt = now + Math.max(timings.fastProbeNanos(), limit / CALLS_PER_SILENCE);
    whole =
        members.hosts(members.liveIds().stream()) > members.copies()
            && members.epoch().redundant()
            && allHaveTwoCopies.getAsBoolean();
    others().forEach(node -> unansweredSince.putIfAbsent(node, now));
    sender.send(others(), new ControlMessage.FastProbe(whole ? limit : timings.silenceNanos()));
  }

  private void stop() {
    unansweredSince.clear();
    if (calling) {
      calling = false;
      sender.send(others(), new ControlMessage.FastProbe(timings.silenceNanos()));
    }
  }

  private List<FailureDetector.Failure> judge(long now, long limit) {
    List<Member> late =
        unansweredSince.entrySet().stream()
            .filter(call -> now - call.getValue() >= limit / 2)
            .flatMap(call -> view.get().findLive(call.getKey()).stream())
            .toList();
    long since = unansweredSince.values().stream().reduce(now, Math::min);
    if (now - since < limit || late.stream().map(Member::host).distinct().count() != 1) {
      return List.of();
    }
    String host = late.getFirst().host();
    boolean alreadyFailing =
        last != null && last.host.equals(host) && now - last.at < timings.silenceNanos();
    if (!whole && !alreadyFailing) {
      return List.of();
    }
    last = new Verdict(host, since, now);
    return late.stream()
        .map(node -> FailureDetector.Failure.silent(node.id(), now - since))
        .toList();
  }

  private List<NodeId> others() {
    NodeId leader = view.get().epoch().leader();
    return view.get().liveIds().stream().filter(node -> !node.equals(leader)).toList();
  }
}
