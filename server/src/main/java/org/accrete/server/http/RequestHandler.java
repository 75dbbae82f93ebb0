package org.accrete.server.http;

import java.net.InetSocketAddress;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Caller;

/** What a {@link HttpServer} serves. It may block, and never throws. */
public interface RequestHandler {
  /** Decides from the headers alone, so that the body of a request with no token is never kept. */
  Screening screen(Head head);

  HttpReply answer(Caller caller, Head head, byte[] body);

  /**
   * A request's first line and its token, which is empty if it has none.
   *
   * @param local the address at which the client reached this node
   */
  record Head(String method, String target, String token, InetSocketAddress local) {}

  /** What the headers of a request show. */
  sealed interface Screening {}

  /** It needs no token, or lacks a good one. */
  record Answered(HttpReply reply) implements Screening {}

  /** It is to be read and answered, unless its body is longer than this. */
  record Authenticated(Caller caller, int maxBodyBytes) implements Screening {}
}
