package org.accrete.control.leader;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.FairShare;
import org.accrete.core.query.Ledger;

/**
 * Requests that the leader has not answered yet.
 *
 * <p>Every reply, a refusal too, waits until the state that it was read from is committed and known
 * to be the latest. So clients never hear from a deposed leader, or of an edit that then fails.
 *
 * <p>A gateway repeats its request until it hears the reply. Most requests may simply be done
 * again, but each snapshot pushes an older one out, so those replies are remembered.
 */
final class PendingRequests {
  /** Of which each analyst may have a {@link FairShare}. More are refused as unavailable. */
  private static final int MOST_REQUESTS = 10_000;

  /** The oldest are forgotten. */
  private static final int MOST_REMEMBERED = 256;

  /** Whom the calls count towards that name nobody. They are answered at once. */
  private static final String NOBODY = "";

  private record RequestKey(NodeId gateway, long id, String analyst, boolean takesSnapshot) {}

  private final WorkingState workingState;
  private final ControlSender sender;
  private final Map<RequestKey, DeferredReply> waiting = new LinkedHashMap<>();
  private final Set<RequestKey> unanswered = new HashSet<>();
  private final Ledger unansweredByAnalyst = new Ledger();
  private final SequencedMap<RequestKey, LeaderReply> snapshots = new LinkedHashMap<>();

  PendingRequests(WorkingState workingState, ControlSender sender) {
    this.workingState = workingState;
    this.sender = sender;
  }

  void accept(NodeId gateway, ControlMessage.Call call, Supplier<DeferredReply> begin) {
    String analyst = call.origin().map(origin -> origin.caller().analyst()).orElse(NOBODY);
    RequestKey key =
        new RequestKey(
            gateway, call.id(), analyst, call.request() instanceof LeaderRequest.TakeSnapshot);
    LeaderReply given = snapshots.get(key);
    if (given != null) {
      tell(key, given);
    } else if (unanswered.contains(key)) {
      tell(key, new LeaderReply.Working());
    } else if (!unansweredByAnalyst.tryTakeOne(analyst, MOST_REQUESTS)) {
      tell(key, refused(Refusal.unavailable("the leader is overloaded; try again")));
    } else {
      unanswered.add(key);
      try {
        waiting.put(key, workingState.attempts().call(begin));
      } catch (Refusal refusal) {
        answer(key, refused(refusal));
      }
    }
  }

  void step() {
    waiting
        .entrySet()
        .removeIf(request -> {
          Optional<LeaderReply> reply = poll(request.getValue());
          reply.ifPresent(ready -> answer(request.getKey(), ready));
          return reply.isPresent();
        });
  }

  private Optional<LeaderReply> poll(DeferredReply deferred) {
    try {
      return workingState.attempts().call(deferred::poll);
    } catch (Refusal refusal) {
      return Optional.of(refused(refusal));
    }
  }

  private void answer(RequestKey key, LeaderReply reply) {
    workingState.afterRecord(() -> {
      unanswered.remove(key);
      unansweredByAnalyst.add(key.analyst, -1);
      if (key.takesSnapshot) {
        snapshots.putLast(key, reply);
        if (snapshots.size() > MOST_REMEMBERED) {
          snapshots.pollFirstEntry();
        }
      }
      tell(key, reply);
    });
  }

  private void tell(RequestKey key, LeaderReply reply) {
    sender.reply(key.gateway, key.id, reply, workingState.state().view().catalogueBytes() / 4);
  }

  private static LeaderReply refused(Refusal refusal) {
    return new LeaderReply.Refused(refusal.kind(), refusal.getMessage());
  }
}
