package org.accrete.server.http;

import java.util.Optional;
import org.accrete.client.api.HttpReply;

/** What a {@link HttpServer} serves. It may block, and never throws. */
public interface RequestHandler {
  /** A refusal that the headers alone justify, so that an unknown client's body is never read. */
  Optional<HttpReply> answerFromHeaders(Head head);

  HttpReply answer(Head head, byte[] body);

  /** A request's first line and its token, which is empty if it has none. */
  record Head(String method, String target, String token) {}
}
