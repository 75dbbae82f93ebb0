package org.accrete.client;

import java.io.IOException;
import java.net.ConnectException;
import org.accrete.client.api.HttpReply;

/**
 * For loopback addresses, which do not tell whether their nodes use TLS: one that listens on every
 * interface does. Tries TLS when a node hangs up on plain text, and never goes back once it works.
 */
public final class UpgradingTransport implements ClientTransport {
  private final ClientTransport plain;
  private final ClientTransport secure;
  private volatile boolean upgraded;

  public UpgradingTransport(ClientTransport plain, ClientTransport secure) {
    this.plain = plain;
    this.secure = secure;
  }

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    if (!upgraded) {
      try {
        return plain.exchange(node, request, attempt);
      } catch (IOException failure) {
        if (failure instanceof ConnectException || attempt.abandoned()) {
          throw failure;
        }
      }
    }
    HttpReply reply = secure.exchange(node, request, attempt);
    upgraded = true;
    return reply;
  }
}
