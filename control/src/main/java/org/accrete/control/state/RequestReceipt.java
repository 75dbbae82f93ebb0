package org.accrete.control.state;

import org.accrete.control.api.Caller;

/**
 * Proof that a request took effect, so that repeating it does nothing.
 *
 * @param id the query or load that it began, if any
 */
public record RequestReceipt(String request, long id, long atMillis) implements CatalogueEntry {
  /** Request ids are the clients' own, so those of different analysts must not meet. */
  public static String name(String verb, Caller caller, String requestId) {
    return verb + " " + caller.analyst() + " " + requestId;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.RECEIPT, request);
  }
}
