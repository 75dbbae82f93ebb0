package org.accrete.control.api;

import java.util.Optional;

/**
 * What the node that took a client's request knows about it.
 *
 * @param tokenSerial names the caller's token, which may have been revoked unknown to that node
 * @param ticket for a change
 * @param requestId the same in all copies of the request, if its client chose one
 * @param digest of the request's text
 */
public record Origin(
    Caller caller,
    long tokenSerial,
    Optional<Ticket> ticket,
    Optional<String> requestId,
    String digest) {
  public static Origin of(Caller caller, long tokenSerial) {
    return new Origin(caller, tokenSerial, Optional.empty(), Optional.empty(), "");
  }

  public Origin withTicket(Ticket given, String ofRequest) {
    return new Origin(caller, tokenSerial, Optional.of(given), requestId, ofRequest);
  }

  /** Refuses an empty id, which is what a script sends that failed to get one. */
  public Origin withRequestId(Optional<String> id) {
    if (id.filter(String::isEmpty).isPresent()) {
      throw Refusal.badRequest("the request_id is empty");
    }
    return new Origin(caller, tokenSerial, ticket, id, digest);
  }
}
