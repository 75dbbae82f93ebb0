package org.accrete.control.state;

import org.accrete.control.api.Caller;
import org.accrete.core.wire.Tag;

/**
 * Proof that a request took effect, so that repeating it does nothing.
 *
 * @param id the query or load that it began, if any
 */
@Tag(18)
public record RequestReceipt(@Tag(1) String request, @Tag(2) long id, @Tag(3) long atMillis)
    implements CatalogueEntry {
  /** Request ids are the clients' own, so those of different analysts must not meet. */
  public static String name(String verb, Caller caller, String requestId) {
    return verb + " " + caller.analyst() + " " + requestId;
  }

  public String analyst() {
    return request.split(" ", 3)[1];
  }

  @Override
  public long heapBytes() {
    return 150L + request.length();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.RECEIPT, request);
  }
}
