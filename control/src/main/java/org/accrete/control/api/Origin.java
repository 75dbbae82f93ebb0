package org.accrete.control.api;

import java.util.Optional;
import org.accrete.control.port.HistoryPosition;

/**
 * What the node that took a client's request knows about it.
 *
 * @param tokenSerial names the caller's token, which may have been revoked unknown to that node
 * @param tokenExpiryMillis the date at which that token expires
 * @param requestId the same in all copies of the request. The node draws one if the client has not.
 * @param digest of the request's text
 * @param seen the furthest that the client has seen this cluster get, if it says
 */
public record Origin(
    Caller caller,
    long tokenSerial,
    Optional<Long> tokenExpiryMillis,
    Optional<String> requestId,
    IfMatch ifMatch,
    String digest,
    Optional<HistoryPosition> seen) {

  public static Origin of(Caller caller, long tokenSerial) {
    return of(caller, tokenSerial, Optional.empty());
  }

  public static Origin of(Caller caller, long tokenSerial, Optional<Long> tokenExpiryMillis) {
    return new Origin(
        caller,
        tokenSerial,
        tokenExpiryMillis,
        Optional.empty(),
        IfMatch.MISSING,
        "",
        Optional.empty());
  }

  public Origin withDigest(String ofRequest) {
    return new Origin(caller, tokenSerial, tokenExpiryMillis, requestId, ifMatch, ofRequest, seen);
  }

  public Origin havingSeen(Optional<HistoryPosition> position) {
    return new Origin(caller, tokenSerial, tokenExpiryMillis, requestId, ifMatch, digest, position);
  }

  public Origin decidedOn(long version) {
    return new Origin(
        caller, tokenSerial, tokenExpiryMillis, requestId, IfMatch.of(version), digest, seen);
  }

  /** Refuses an empty id, which is what a script sends that failed to draw one. */
  public Origin withRequestId(String id) {
    if (id.isEmpty()) {
      throw Refusal.badRequest("the request_id is empty");
    }
    return new Origin(
        caller, tokenSerial, tokenExpiryMillis, Optional.of(id), ifMatch, digest, seen);
  }
}
