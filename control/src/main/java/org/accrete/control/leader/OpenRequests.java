package org.accrete.control.leader;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.reign.DeferredReply;
import org.accrete.control.reign.Journal;

/**
 * Requests that the leader has not answered yet.
 *
 * <p>Every reply, a refusal too, waits until the state that it was read from is committed and known
 * to be the latest. So clients never hear from a deposed leader, or of an edit that then fails.
 *
 * <p>A gateway repeats its request until it hears the reply. Most requests may simply be done
 * again, but each snapshot pushes an older one out, so those replies are remembered.
 */
final class OpenRequests {
  /** More are refused as unavailable. */
  private static final int MOST_REQUESTS = 10_000;

  /** The oldest are forgotten. */
  private static final int MOST_REMEMBERED = 256;

  private record Ticket(NodeId gateway, long id, boolean takesSnapshot) {}

  private final Journal journal;
  private final Post post;
  private final Map<Ticket, DeferredReply> waiting = new LinkedHashMap<>();
  private final Set<Ticket> unanswered = new HashSet<>();
  private final SequencedMap<Ticket, Reply> snapshots = new LinkedHashMap<>();

  OpenRequests(Journal journal, Post post) {
    this.journal = journal;
    this.post = post;
  }

  void accept(NodeId gateway, Message.Ask ask, Supplier<DeferredReply> begin) {
    Ticket ticket = new Ticket(gateway, ask.id(), ask.request() instanceof Request.TakeSnapshot);
    Reply given = snapshots.get(ticket);
    if (given != null) {
      tell(ticket, given);
    } else if (unanswered.contains(ticket)) {
      tell(ticket, new Reply.Working());
    } else if (unanswered.size() >= MOST_REQUESTS) {
      tell(ticket, refused(Refusal.unavailable("the leader is overloaded; try again")));
    } else {
      unanswered.add(ticket);
      try {
        waiting.put(ticket, begin.get());
      } catch (Refusal refusal) {
        answer(ticket, refused(refusal));
      }
    }
  }

  void step() {
    waiting
        .entrySet()
        .removeIf(request -> {
          Optional<Reply> reply = poll(request.getValue());
          reply.ifPresent(ready -> answer(request.getKey(), ready));
          return reply.isPresent();
        });
  }

  private static Optional<Reply> poll(DeferredReply deferred) {
    try {
      return deferred.poll();
    } catch (Refusal refusal) {
      return Optional.of(refused(refusal));
    }
  }

  private void answer(Ticket ticket, Reply reply) {
    journal.afterCommit(() -> {
      unanswered.remove(ticket);
      if (ticket.takesSnapshot) {
        snapshots.putLast(ticket, reply);
        if (snapshots.size() > MOST_REMEMBERED) {
          snapshots.pollFirstEntry();
        }
      }
      tell(ticket, reply);
    });
  }

  private void tell(Ticket ticket, Reply reply) {
    post.send(ticket.gateway, new Message.Tell(ticket.id, reply));
  }

  private static Reply refused(Refusal refusal) {
    return new Reply.Refused(refusal.kind(), refusal.getMessage());
  }
}
