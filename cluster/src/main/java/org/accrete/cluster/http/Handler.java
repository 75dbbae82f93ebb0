package org.accrete.cluster.http;

import java.util.Optional;
import org.accrete.cluster.api.Reply;

/** What a {@link HttpServer} serves. It may block, and never throws. */
public interface Handler {
  /** A refusal that the headers alone justify, so that a stranger's body is never read. */
  Optional<Reply> screen(Head head);

  Reply answer(Head head, byte[] body);

  /** A request's first line and its token, which is empty if it has none. */
  record Head(String method, String target, String token) {}
}
