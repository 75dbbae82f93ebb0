package org.accrete.control.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Ticket;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.env.Scheduler;
import org.accrete.core.query.FairShare;
import org.jspecify.annotations.Nullable;

/**
 * Has each change act at most once, and never after its client was given a final answer.
 *
 * <p>Copies of one request take turns, so none is answered while another is under way. If the
 * request has an id, its outcome is committed as a {@link RequestReceipt}, a refusal too, and later
 * copies get that. If it has none, a copy is turned away when a request of the same text has been
 * answered since the copy's {@link Ticket}. Neither record is kept for ever, so a copy whose ticket
 * is older than the records is turned away too. A client that is still waiting then just repeats
 * it.
 *
 * <p>A copy that a proxy or a suspended client held gets a fresh ticket, so only its id can date
 * it. A {@linkplain #dateId dated id} that has no receipt is turned away once a receipt could have
 * gone.
 *
 * <p>A client may also give up, and start afresh with another id. So a change that would undo
 * another is turned away if that other was made after its client was last seen.
 */
final class RequestLedger {
  /** Well within the time for which receipts are kept. */
  private static final long TICKET_NANOS = Duration.ofMinutes(10).toNanos();

  private static final Pattern DATED_RECEIPT = Pattern.compile("\\S+ \\S+ dated-(\\d{1,18})-");
  private static final int MOST_TIMES = 10_000;
  private static final long RECOUNT_MILLIS = 1_000;

  private final WorkingState workingState;
  private final Scheduler clock;
  private final long term;
  private final Set<String> underWay = new HashSet<>();

  /** When each text with no id was last answered, and each subject last changed. Oldest first. */
  private final SequencedMap<String, Long> happenedAtNanos = new LinkedHashMap<>();

  private long forgottenUntilNanos;
  private final Map<String, Long> bytesByAnalyst = new HashMap<>();
  private long recountAtMillis;

  RequestLedger(WorkingState workingState, Scheduler clock, long term) {
    this.workingState = workingState;
    this.clock = clock;
    this.term = term;
    forgottenUntilNanos = clock.nanos();
  }

  Ticket issueTicket() {
    return new Ticket(term, clock.nanos(), clock.nanos());
  }

  /** The beginning of an id. It makes a commit, so that no later leader's clock is behind it. */
  String dateId() {
    workingState.put(workingState.state().counters());
    return "dated-" + workingState.millis() + "-";
  }

  /**
   * Begins on the change, unless a copy of it has ended.
   *
   * @param repeat the reply to a copy of a request that succeeded, given its receipt's number
   */
  DeferredReply once(
      Change change, Supplier<DeferredReply> begin, LongFunction<LeaderReply> repeat) {
    Copy copy = new Copy(change, begin, repeat);
    copy.beginInTurn();
    return copy;
  }

  private final class Copy implements DeferredReply {
    private final Change change;
    private final Supplier<DeferredReply> begin;
    private final LongFunction<LeaderReply> repeat;
    private @Nullable DeferredReply reply;
    private boolean acts;

    Copy(Change change, Supplier<DeferredReply> begin, LongFunction<LeaderReply> repeat) {
      this.change = change;
      this.begin = begin;
      this.repeat = repeat;
    }

    void beginInTurn() {
      if (reply != null || underWay.contains(change.key())) {
        return;
      }
      Optional<Ticket> ticket = change.origin().flatMap(Origin::ticket);
      ticket.ifPresent(RequestLedger.this::checkAge);
      Optional<RequestReceipt> earlier = receiptOf(change);
      if (earlier.isPresent()) {
        reply =
            DeferredReply.of(
                earlier
                    .get()
                    .refusal()
                    .<LeaderReply>map(why -> new LeaderReply.Refused(why.kind(), why.message()))
                    .orElseGet(() -> repeat.apply(earlier.get().id())));
        return;
      }
      change.receipt().ifPresent(RequestLedger.this::checkDate);
      ticket.ifPresent(each -> checkFresh(change, each));
      if (change.success() == Change.Success.NEEDS_RECEIPT) {
        checkRoom(change.caller());
      }
      acts = true;
      underWay.add(change.key());
      try {
        reply = begin.get();
      } catch (Refusal refusal) {
        throw refuse(change, refusal);
      }
    }

    @Override
    public Optional<LeaderReply> poll() {
      beginInTurn();
      if (reply == null || !acts) {
        return Optional.ofNullable(reply).flatMap(DeferredReply::poll);
      }
      Optional<LeaderReply> outcome;
      try {
        outcome = reply.poll();
      } catch (Refusal refusal) {
        throw refuse(change, refusal);
      }
      if (outcome.orElse(null) instanceof LeaderReply.Refused(Refusal.Kind kind, String message)) {
        throw refuse(change, new Refusal(kind, message));
      }
      outcome.ifPresent(_ -> succeed(change));
      return outcome;
    }
  }

  private Optional<RequestReceipt> receiptOf(Change change) {
    Catalogue state = workingState.state();
    return change
        .receipt()
        .flatMap(name ->
            state
                .find(RequestReceipt.class, change.refusalReceipt())
                .or(() -> state.find(RequestReceipt.class, name)));
  }

  private void checkAge(Ticket ticket) {
    if (ticket.term() == term && clock.nanos() - ticket.sentNanos() > TICKET_NANOS) {
      throw heldUp();
    }
  }

  /** The refusal is not a final one, since a copy may have acted. */
  private void checkDate(String receipt) {
    Matcher date = DATED_RECEIPT.matcher(receipt);
    if (date.lookingAt()
        && workingState.millis() - Long.parseLong(date.group(1)) > RequestReceipt.KEPT_MILLIS) {
      throw Refusal.unavailable(
          "the request's id is over 30 minutes old, so the cluster no longer knows whether it has"
              + " acted; look, and make a new request if it has not");
    }
  }

  private void checkFresh(Change change, Ticket ticket) {
    if (ticket.term() != term
        || (change.isAnonymous() && happenedSince(change.key(), ticket.sentNanos()))
        || (change.overwrites()
            && change
                .subject()
                .filter(subject -> happenedSince(subject, ticket.issuedNanos()))
                .isPresent())) {
      throw heldUp();
    }
  }

  private static Refusal heldUp() {
    return Refusal.unavailable(
        "the request was held up, and may have been answered elsewhere; repeat it if it was not");
  }

  private boolean happenedSince(String key, long nanos) {
    return happenedAtNanos.getOrDefault(key, forgottenUntilNanos) - nanos > 0;
  }

  private void succeed(Change change) {
    underWay.remove(change.key());
    change.subject().ifPresent(this::note);
    if (change.isAnonymous() && change.success() != Change.Success.IDEMPOTENT) {
      note(change.key());
    }
    if (change.success() == Change.Success.NEEDS_RECEIPT) {
      change.receipt().ifPresent(name -> keep(new RequestReceipt(name, 0, workingState.millis())));
    }
  }

  /** A refusal that there is no room to remember must not be final, and throws one that is not. */
  private Refusal refuse(Change change, Refusal refusal) {
    underWay.remove(change.key());
    if (!refusal.kind().isWorthRepeating()) {
      if (change.isAnonymous()) {
        note(change.key());
      } else {
        checkRoom(change.caller());
        keep(RequestReceipt.refused(change.refusalReceipt(), refusal, workingState.millis()));
      }
    }
    return refusal;
  }

  private void note(String key) {
    happenedAtNanos.putLast(key, clock.nanos());
    if (happenedAtNanos.size() > MOST_TIMES) {
      forgottenUntilNanos = happenedAtNanos.pollFirstEntry().getValue();
    }
  }

  private void keep(RequestReceipt receipt) {
    workingState.put(receipt);
    charge(receipt);
  }

  private void charge(RequestReceipt receipt) {
    bytesByAnalyst.merge(receipt.analyst(), receipt.heapBytes(), Long::sum);
  }

  /**
   * These receipts have a budget of their own, so that an analyst who has used up another can still
   * drop things. The operator, who must be able to revoke a token, may always have a share.
   */
  private void checkRoom(Caller caller) {
    if (workingState.millis() >= recountAtMillis) {
      recountAtMillis = workingState.millis() + RECOUNT_MILLIS;
      bytesByAnalyst.clear();
      workingState.state().all(RequestReceipt.class).stream()
          .filter(receipt -> receipt.id() == 0)
          .forEach(this::charge);
    }
    long own = bytesByAnalyst.getOrDefault(caller.analyst(), 0L);
    long total =
        caller.operator() ? own : bytesByAnalyst.values().stream().mapToLong(Long::longValue).sum();
    if (!FairShare.allows(own, total, workingState.state().view().catalogueBytes() / 4)) {
      throw Refusal.unavailable(
          "the coordinators remember each change and refusal for 30 minutes, and have no room for"
              + " more of yours; wait, and use shorter request ids");
    }
  }
}
