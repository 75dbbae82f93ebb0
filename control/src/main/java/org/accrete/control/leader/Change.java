package org.accrete.control.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.control.leader.Change.Success.IDEMPOTENT;
import static org.accrete.control.leader.Change.Success.NEEDS_RECEIPT;
import static org.accrete.control.leader.Change.Success.WRITES_RECEIPT;

import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.columns.Hashing;

/**
 * A request that changes the catalogue, as the {@link RequestLedger} sees it.
 *
 * @param receipt the name of its receipt, which all its copies share
 * @param digest of its text, or empty if no client sent it
 * @param harmless whether it is a query that saves nothing
 */
record Change(Caller caller, Success success, String receipt, String digest, boolean harmless) {

  /** What keeps a change that has succeeded from acting again. */
  enum Success {
    /** The ledger writes a receipt. */
    NEEDS_RECEIPT,
    /** It writes its own receipt, with the number of the query or load that it began. */
    WRITES_RECEIPT,
    /** The ledger writes a receipt, with the serial number of the token that it made. */
    ISSUES_SERIAL,
    /** It ends a query, or a step of a load, whose number is never used again. */
    IDEMPOTENT
  }

  /** Empty for a request that any number of late copies may repeat. */
  static Optional<Change> of(LeaderRequest request, Optional<Origin> origin) {
    return switch (request) {
      case LeaderRequest.Submit r ->
          named("submit", r.caller(), r.query().requestId(), WRITES_RECEIPT, origin)
              .map(change -> r.query().saveAs().isEmpty() ? change.asHarmless() : change);
      case LeaderRequest.RefuseSubmission r ->
          named("submit", r.caller(), r.requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.BeginLoad r ->
          named("load", r.caller(), r.load().requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.BeginReplacement r ->
          named("load", r.caller(), r.load().requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.BeginSnapshotDrop r ->
          named("load", r.caller(), r.requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.AddTag r -> named("tag", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.RemoveTag r ->
          named("untag", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.BeginRefresh r ->
          named("refresh", r.caller(), r.requestId(), WRITES_RECEIPT, origin);
      case LeaderRequest.Drop r -> named("drop", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.DropViews r ->
          named("drop-views", r.caller(), r.requestId(), NEEDS_RECEIPT, origin);
      case LeaderRequest.Drain r ->
          namedByOrigin(r.draining() ? "drain" : "undrain", r.caller(), NEEDS_RECEIPT, origin);
      case LeaderRequest.ChangePolicy r when r.change().newSerial().isEmpty() ->
          namedByOrigin(verb(r.change()), r.caller(), NEEDS_RECEIPT, origin);
      // Requests for different tokens must not share a serial number, even if they share an id.
      case LeaderRequest.ChangePolicy r ->
          namedByOrigin(
              "token-" + origin.map(Origin::digest).orElse(""),
              r.caller(),
              Success.ISSUES_SERIAL,
              origin);
      case LeaderRequest.CommitLoad r -> namedByOrigin("commit", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.CloseLoad r -> namedByOrigin("close", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.AbortLoad r -> namedByOrigin("abort", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.Cancel r -> namedByOrigin("cancel", r.caller(), IDEMPOTENT, origin);
      case LeaderRequest.Forget r -> namedByOrigin("forget", r.caller(), IDEMPOTENT, origin);
      default -> Optional.empty();
    };
  }

  /** A refusal holds only for the same text, so a request that is corrected may keep its id. */
  String refusalReceipt() {
    return "refused-" + receipt + " " + digest;
  }

  /** Covers the text too, so that a script which uses an old id for a new request is obeyed. */
  long fingerprint() {
    return digest.isEmpty() ? 0 : Hashing.bytes((receipt + " " + digest).getBytes(UTF_8)) | 1;
  }

  RequestReceipt mark(RequestReceipt outcome) {
    return outcome.withFingerprint(fingerprint(), harmless);
  }

  private Change asHarmless() {
    return new Change(caller, success, receipt, digest, true);
  }

  private static String verb(PolicyChange change) {
    return change
        .revocation()
        .map(each -> each.coversEveryToken() ? RequestReceipt.REVOKE_ALL : "revoke")
        .orElse("limit");
  }

  private static Optional<Change> named(
      String verb, Caller caller, String id, Success success, Optional<Origin> origin) {
    String receipt = RequestReceipt.name(verb, caller, id);
    return Optional.of(
        new Change(caller, success, receipt, origin.map(Origin::digest).orElse(""), false));
  }

  private static Optional<Change> namedByOrigin(
      String verb, Caller caller, Success success, Optional<Origin> origin) {
    return origin
        .flatMap(Origin::requestId)
        .flatMap(id -> named(verb, caller, id, success, origin));
  }
}
