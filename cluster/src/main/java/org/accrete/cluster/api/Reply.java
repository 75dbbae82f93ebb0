package org.accrete.cluster.api;

import java.util.List;

/** An HTTP answer. Unless the status is 200, the body is a {@link Problem}. */
@SuppressWarnings("ArrayRecordComponent")
public record Reply(int status, String contentType, byte[] body) {

  public static Reply json(Object value) {
    return new Reply(200, "application/json", Json.encode(value));
  }

  public static Reply of(Problem.Kind kind, String message) {
    return of(new Problem(kind, message, List.of()));
  }

  public static Reply of(Problem problem) {
    return new Reply(problem.kind().status(), "application/json", Json.encode(problem));
  }
}
