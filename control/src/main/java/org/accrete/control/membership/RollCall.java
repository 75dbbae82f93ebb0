package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.port.Timings;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.tree.WakingClock;
import org.jspecify.annotations.Nullable;

/**
 * Notices silence sooner than the {@link Detector}, when waiting would cost more than being wrong.
 * That is in a small cluster while a young query runs: the leader then calls on every member
 * itself, many times a heartbeat, and bears only a few times the worst delay lately seen.
 *
 * <p>Invariant: haste never costs a partition its last holder. It evicts the nodes of one host,
 * only if every partition had a whole copy on another, and only while all other hosts answer.
 */
final class RollCall {
  /** A query bears a silence of this fraction of its age, since it hardly shows. */
  private static final int AGE_PER_SILENCE = 16;

  /** A leader that has learnt to be patient is probably short of time, so it calls less often. */
  private static final int CALLS_PER_SILENCE = 12;

  private record Verdict(String host, long silentSince, long at) {}

  private final Supplier<Roster> roster;
  private final BooleanSupplier allHaveTwoCopies;
  private final Timings timings;
  private final Scheduler scheduler;
  private final WakingClock clock;
  private final Post post;
  private final Margin margin;
  private final Map<NodeId, Long> unansweredSince = new TreeMap<>();
  private @Nullable Verdict last;
  private boolean calling;
  private boolean whole;
  private long callAt;
  private long steppedAt;

  RollCall(
      Supplier<Roster> roster,
      BooleanSupplier allHaveTwoCopies,
      Timings timings,
      Scheduler scheduler,
      Post post,
      OptionalLong inheritedLimitNanos) {
    this.roster = roster;
    this.allHaveTwoCopies = allHaveTwoCopies;
    this.timings = timings;
    this.scheduler = scheduler;
    this.clock = new WakingClock(scheduler, timings.rollNanos());
    this.post = post;
    this.steppedAt = scheduler.nanos();
    this.margin = new Margin(inheritedLimitNanos.orElse(0), timings.silenceNanos(), steppedAt);
  }

  /** Carries on the roll call of a leader that fell silent during it. */
  void succeed(NodeId predecessor, long silentNanos) {
    roster
        .get()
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
      margin.observe(clock.nanos() - since, scheduler.nanos());
    }
  }

  /**
   * An evicted node answers after all. If a little patience would have done, and the query has not
   * finished without it, that was a mistake, and there is more patience from now on.
   */
  void heardTooLate() {
    long now = clock.nanos();
    if (calling && last != null && now - last.at < (last.at - last.silentSince) / 2) {
      margin.observe(now - last.silentSince, scheduler.nanos());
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
  List<Detector.Loss> step(OptionalLong ageNanos) {
    long now = clock.nanos();
    long stalledNanos = scheduler.nanos() - steppedAt - timings.rollNanos();
    steppedAt = scheduler.nanos();
    margin.observe(stalledNanos, steppedAt);
    long wanted =
        Math.max(timings.leastSilenceNanos(), ageNanos.orElse(Long.MAX_VALUE) / AGE_PER_SILENCE);
    if (wanted >= timings.silenceNanos() || roster.get().live().size() > timings.fanOut() + 1) {
      stop();
      return List.of();
    }
    long limit = Math.max(wanted, margin.nanos(steppedAt));
    if (now >= callAt) {
      call(now, limit);
    }
    return judge(now, limit);
  }

  private void call(long now, long limit) {
    Roster members = roster.get();
    calling = true;
    callAt = now + Math.max(timings.rollNanos(), limit / CALLS_PER_SILENCE);
    whole =
        members.hosts(members.liveIds().stream()) > members.copies()
            && members.epoch().redundant()
            && allHaveTwoCopies.getAsBoolean();
    others().forEach(node -> unansweredSince.putIfAbsent(node, now));
    post.send(others(), new Message.Roll(whole ? limit : timings.silenceNanos()));
  }

  private void stop() {
    unansweredSince.clear();
    if (calling) {
      calling = false;
      post.send(others(), new Message.Roll(timings.silenceNanos()));
    }
  }

  private List<Detector.Loss> judge(long now, long limit) {
    List<Member> late =
        unansweredSince.entrySet().stream()
            .filter(call -> now - call.getValue() >= limit / 2)
            .flatMap(call -> roster.get().findLive(call.getKey()).stream())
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
    return late.stream().map(node -> Detector.Loss.silent(node.id(), now - since)).toList();
  }

  private List<NodeId> others() {
    NodeId leader = roster.get().epoch().leader();
    return roster.get().liveIds().stream().filter(node -> !node.equals(leader)).toList();
  }
}
