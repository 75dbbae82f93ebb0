package org.accrete.control.leader;

import static org.accrete.control.leader.Change.Success.IDEMPOTENT;
import static org.accrete.control.leader.Change.Success.NEEDS_RECEIPT;
import static org.accrete.control.leader.Change.Success.WRITES_RECEIPT;

import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.RequestReceipt;

/**
 * A request that changes the catalogue, as the {@link RequestLedger} sees it.
 *
 * @param receipt the name of its receipt, if it has an id
 */
record Change(
    LeaderRequest request,
    Caller caller,
    Success success,
    Optional<String> receipt,
    Optional<Origin> origin) {
  /** What keeps a change that has succeeded from acting again. */
  enum Success {
    /** The ledger writes a receipt. */
    NEEDS_RECEIPT,
    /** It writes its own receipt, with the number of the query or load that it began. */
    WRITES_RECEIPT,
    /** It ends a query, or a step of a load, whose number is never used again. */
    IDEMPOTENT
  }

  /** Empty for a request that any number of late copies may repeat. */
  static Optional<Change> of(LeaderRequest request, Optional<Origin> origin) {
    return switch (request) {
      case LeaderRequest.Submit r ->
          named(request, "submit", r.caller(), r.query().requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.RefuseSubmission r ->
          named(request, "submit", r.caller(), r.requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.BeginLoad r ->
          named(request, "load", r.caller(), r.load().requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.Drop r ->
          named(request, "drop", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.DropViews r ->
          named(request, "drop-views", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.Drain r ->
          namedByOrigin(
              request, r.draining() ? "drain" : "undrain", r.caller(), NEEDS_RECEIPT, origin);
      // A copy of a request for a serial number only wastes one.
      case LeaderRequest.ChangePolicy r when r.change().newSerial().isEmpty() ->
          namedByOrigin(
              request,
              r.change().revocation().isPresent() ? "revoke" : "limit",
              r.caller(),
              NEEDS_RECEIPT,
              origin);
      case LeaderRequest.CommitLoad r ->
          namedByOrigin(request, "commit", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.CloseLoad r ->
          namedByOrigin(request, "close", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.AbortLoad r ->
          namedByOrigin(request, "abort", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.Cancel r ->
          namedByOrigin(request, "cancel", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.Forget r ->
          namedByOrigin(request, "forget", r.caller(), IDEMPOTENT, origin);
      default -> Optional.empty();
    };
  }

  /** Whether its client gave it no id, so that its copies have only their text in common. */
  boolean isAnonymous() {
    return origin.filter(known -> known.requestId().isEmpty()).isPresent();
  }

  /** What it adds to, replaces or removes, if that can be named again afterwards. */
  Optional<String> subject() {
    return switch (request) {
      case LeaderRequest.Submit r -> r.query().saveAs().map(Change::dataset);
      case LeaderRequest.BeginLoad r -> Optional.of(dataset(r.load().dataset()));
      case LeaderRequest.Drop r -> Optional.of(dataset(r.dataset()));
      case LeaderRequest.Drain r -> Optional.of("/nodes/" + r.node());
      case LeaderRequest.ChangePolicy r when r.change().revocation().isEmpty() ->
          Optional.of("/limits");
      default -> Optional.empty();
    };
  }

  /** Whether it would undo an earlier change of its subject. */
  boolean overwrites() {
    return request instanceof LeaderRequest.Submit r
        ? r.query().replace()
        : success == NEEDS_RECEIPT;
  }

  boolean destroysData() {
    return request instanceof LeaderRequest.Drop
        || (request instanceof LeaderRequest.Submit r && r.query().replace());
  }

  /** The same for all its copies. */
  String key() {
    return isAnonymous() ? caller.analyst() + " " + digest() : receipt.orElseThrow();
  }

  /** A refusal holds only for the same text, so a request that is corrected may keep its id. */
  String refusalReceipt() {
    return "refused-" + receipt.orElseThrow() + " " + digest();
  }

  private static String dataset(String name) {
    return "/datasets/" + name;
  }

  private String digest() {
    return origin.map(Origin::digest).orElse("");
  }

  private static Optional<Change> named(
      LeaderRequest request,
      String verb,
      Caller caller,
      String id,
      Success success,
      Optional<Origin> origin) {
    return Optional.of(
        new Change(
            request, caller, success, Optional.of(RequestReceipt.name(verb, caller, id)), origin));
  }

  private static Optional<Change> namedByOrigin(
      LeaderRequest request, String verb, Caller caller, Success success, Optional<Origin> origin) {
    return origin.map(known ->
        new Change(
            request,
            caller,
            success,
            known.requestId().map(id -> RequestReceipt.name(verb, caller, id)),
            origin));
  }
}
