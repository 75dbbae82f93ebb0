package org.accrete.control.api;

import java.util.Optional;

/**
 * What the node that took a client's request knows about it.
 *
 * @param tokenSerial names the caller's token, which may have been revoked unknown to that node
 * @param requestId the same in all copies of the request. The node draws one if the client has not.
 * @param digest of the request's text
 */
public record Origin(
    Caller caller, long tokenSerial, Optional<String> requestId, IfMatch ifMatch, String digest) {

  public static Origin of(Caller caller, long tokenSerial) {
    return new Origin(caller, tokenSerial, Optional.empty(), IfMatch.MISSING, "");
  }

  public Origin withDigest(String ofRequest) {
    return new Origin(caller, tokenSerial, requestId, ifMatch, ofRequest);
  }

  public Origin decidedOn(long version) {
    return new Origin(caller, tokenSerial, requestId, IfMatch.of(version), digest);
  }

  /** Refuses an empty id, which is what a script sends that failed to draw one. */
  public Origin withRequestId(String id) {
    if (id.isEmpty()) {
      throw Refusal.badRequest("the request_id is empty");
    }
    return new Origin(caller, tokenSerial, Optional.of(id), ifMatch, digest);
  }
}
