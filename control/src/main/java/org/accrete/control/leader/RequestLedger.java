package org.accrete.control.leader;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Account;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SpentRequests;
import org.accrete.core.query.FairShare;
import org.accrete.core.query.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * Gives every copy of a change the same answer.
 *
 * <p>Copies of one request take turns, so none is answered while another is under way. The outcome
 * is committed as a {@link RequestReceipt}, a refusal too, and later copies get that. A copy that
 * outlives its receipt is known by its fingerprint, among the {@link SpentRequests}.
 */
final class RequestLedger {
  private final WorkingState workingState;

  private final Set<String> underWay = new HashSet<>();

  RequestLedger(WorkingState workingState) {
    this.workingState = workingState;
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
      if (reply != null || underWay.contains(change.receipt())) {
        return;
      }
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
      Optional<LeaderReply> late = fateOf(change).map(this::replyToLateCopy);
      if (late.isPresent()) {
        reply = DeferredReply.of(late.get());
        return;
      }
      if (change.success() == Change.Success.NEEDS_RECEIPT) {
        checkRoom(change.caller());
      }
      acts = true;
      underWay.add(change.receipt());
      try {
        reply = workingState.attempts().call(begin);
      } catch (Refusal refusal) {
        throw refuse(change, refusal);
      }
    }

    private LeaderReply replyToLateCopy(SpentRequests.Fate fate) {
      if (fate.refusal().isEmpty() && change.success() == Change.Success.NEEDS_RECEIPT) {
        return repeat.apply(0);
      }
      return new LeaderReply.Refused(
          fate.refusal().orElse(Refusal.Kind.GONE),
          "this request was %s over 30 minutes ago; to make it again, draw a new request_id"
              .formatted(fate.refusal().isPresent() ? "refused" : "carried out"));
    }

    @Override
    public Optional<LeaderReply> poll() {
      beginInTurn();
      if (reply == null || !acts) {
        return Optional.ofNullable(reply).flatMap(DeferredReply::poll);
      }
      Optional<LeaderReply> outcome;
      try {
        outcome = workingState.attempts().call(reply::poll);
      } catch (Refusal refusal) {
        throw refuse(change, refusal);
      }
      if (outcome.orElse(null) instanceof LeaderReply.Refused(Refusal.Kind kind, String message)) {
        throw refuse(change, new Refusal(kind, message));
      }
      outcome.ifPresent(done -> succeed(change, done));
      return outcome;
    }
  }

  private Optional<RequestReceipt> receiptOf(Change change) {
    Catalogue state = workingState.state();
    return state
        .find(RequestReceipt.class, change.refusalReceipt())
        .or(() -> state.find(RequestReceipt.class, change.receipt()));
  }

  private Optional<SpentRequests.Fate> fateOf(Change change) {
    long fingerprint = change.fingerprint();
    return workingState.state().all(SpentRequests.class).stream()
        .filter(each -> each.fate().analyst().equals(change.caller().analyst()))
        .filter(each -> each.has(fingerprint))
        .map(SpentRequests::fate)
        .findFirst();
  }

  private void succeed(Change change, LeaderReply reply) {
    underWay.remove(change.receipt());
    if (change.success() == Change.Success.NEEDS_RECEIPT) {
      workingState.put(change.mark(new RequestReceipt(change.receipt(), 0, workingState.millis())));
    } else if (change.success() == Change.Success.ISSUES_SERIAL) {
      long serial = ((LeaderReply.Policy) reply).policy().lastSerial();
      workingState.put(
          change.mark(new RequestReceipt(change.receipt(), serial, workingState.millis())));
    } else {
      receiptOf(change).map(change::mark).ifPresent(workingState::put);
    }
  }

  /** A refusal that there is no room to remember must not be final, and throws one that is not. */
  private Refusal refuse(Change change, Refusal refusal) {
    underWay.remove(change.receipt());
    if (!refusal.kind().isWorthRepeating()) {
      checkRoom(change.caller());
      workingState.put(
          change.mark(
              RequestReceipt.refused(change.refusalReceipt(), refusal, workingState.millis())));
    }
    return refusal;
  }

  /**
   * These receipts have a budget of their own, so that an analyst who has used up another can still
   * drop things. The operator, who must be able to revoke a token, may always have a share.
   */
  private void checkRoom(Caller caller) {
    Ledger bytesByAnalyst = workingState.state().charges().of(Account.RECEIPTS);
    long own = bytesByAnalyst.heldBy(caller.analyst());
    long total = caller.operator() ? own : bytesByAnalyst.total();
    if (!FairShare.allows(own, total, workingState.state().view().catalogueBytes() / 4)) {
      throw Refusal.unavailable(
          "the coordinators remember each change and refusal for 30 minutes, and have no room for"
              + " more of yours; wait, and use shorter request ids");
    }
  }
}
