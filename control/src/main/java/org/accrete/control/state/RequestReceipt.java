package org.accrete.control.state;

import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.core.wire.Tag;

/**
 * How a request ended, so that repeating it does nothing.
 *
 * @param id the query or load that it began, or its token's serial number, if any
 * @param fingerprint of the request's id and text, for {@link SpentRequests}; 0 if it needs none
 * @param harmless whether it is a query that saves nothing
 */
@Tag(18)
public record RequestReceipt(
    @Tag(1) String request,
    @Tag(2) long id,
    @Tag(3) long atMillis,
    @Tag(4) Optional<Reason> refusal,
    @Tag(5) long fingerprint,
    @Tag(6) boolean harmless)
    implements CatalogueEntry {
  /** Every receipt is kept for this long at least. */
  public static final long KEPT_MILLIS = 30 * 60_000;

  /** The verb of a revocation of all of an analyst's tokens. */
  public static final String REVOKE_ALL = "revoke-all";

  private static final int MOST_MESSAGE_CHARACTERS = 2_000;

  /** Why a request was refused. */
  public record Reason(@Tag(1) Refusal.Kind kind, @Tag(2) String message) {
    public static Reason of(Refusal refusal) {
      String message = refusal.getMessage();
      return new Reason(
          refusal.kind(),
          message.length() > MOST_MESSAGE_CHARACTERS
              ? message.substring(0, MOST_MESSAGE_CHARACTERS) + "..."
              : message);
    }

    public Refusal toRefusal() {
      return new Refusal(kind, message);
    }
  }

  /** The receipt of a request that took effect. */
  public RequestReceipt(String request, long id, long atMillis) {
    this(request, id, atMillis, Optional.empty(), 0, false);
  }

  public static RequestReceipt refused(String request, Refusal refusal, long atMillis) {
    return new RequestReceipt(request, 0, atMillis, Optional.of(Reason.of(refusal)), 0, false);
  }

  public RequestReceipt withFingerprint(long ofRequest, boolean isHarmless) {
    return new RequestReceipt(request, id, atMillis, refusal, ofRequest, isHarmless);
  }

  public SpentRequests.Fate fate() {
    return new SpentRequests.Fate(analyst(), harmless, refusal.map(Reason::kind));
  }

  /**
   * Request ids are the clients' own, so those of different analysts must not meet. A verb is one
   * word.
   */
  public static String name(String verb, Caller caller, String requestId) {
    return verb + " " + caller.analyst() + " " + requestId;
  }

  public String analyst() {
    return request.split(" ", 3)[1];
  }

  /**
   * A late copy of a revocation of all of an analyst's tokens would revoke newer ones. The policy
   * keeps each such revocation for good, so its receipt can stay too.
   */
  public boolean isKeptForGood() {
    return request.startsWith(REVOKE_ALL + " ");
  }

  @Override
  public long heapBytes() {
    return 150L + 2L * (request.length() + refusal.map(why -> why.message.length()).orElse(0));
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.RECEIPT, request);
  }
}
