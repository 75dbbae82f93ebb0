package org.accrete.client;

import java.io.IOException;
import java.net.ConnectException;
import org.accrete.cluster.api.Reply;

/**
 * For loopback addresses, which do not tell whether their nodes use TLS: one that listens on every
 * interface does. Tries TLS when a node hangs up on plain text, and never goes back once it works.
 */
public final class UpgradingTransport implements Transport {
  private final Transport plain;
  private final Transport secure;
  private volatile boolean upgraded;

  public UpgradingTransport(Transport plain, Transport secure) {
    this.plain = plain;
    this.secure = secure;
  }

  @Override
  public Reply exchange(String node, Request request, Attempt attempt) throws IOException {
    if (!upgraded) {
      try {
        return plain.exchange(node, request, attempt);
      } catch (IOException failure) {
        if (failure instanceof ConnectException || attempt.abandoned()) {
          throw failure;
        }
      }
    }
    Reply reply = secure.exchange(node, request, attempt);
    upgraded = true;
    return reply;
  }
}
