package org.accrete.client.api;

import java.util.List;

/** An HTTP answer. Unless the status is 200, the body is a {@link Problem}. */
@SuppressWarnings("ArrayRecordComponent")
public record HttpReply(int status, String contentType, byte[] body) {

  public static HttpReply json(Object value) {
    return new HttpReply(200, "application/json", Json.encode(value));
  }

  public static HttpReply of(Problem.Kind kind, String message) {
    return of(new Problem(kind, message, List.of()));
  }

  public static HttpReply of(Problem problem) {
    return new HttpReply(problem.kind().status(), "application/json", Json.encode(problem));
  }
}
