package org.accrete.client.api;

import java.util.List;

/**
 * An HTTP answer. Unless the status is 200, the body is an {@link ErrorResponse}.
 *
 * @param version for the {@code ETag} header, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record HttpReply(int status, String contentType, byte[] body, String version) {
  public HttpReply(int status, String contentType, byte[] body) {
    this(status, contentType, body, "");
  }

  /** Something that has a version, which its JSON gives too. */
  public static HttpReply json(Object value, long version) {
    return new HttpReply(200, "application/json", Json.encode(value), Long.toString(version));
  }

  public static HttpReply json(Object value) {
    return new HttpReply(200, "application/json", Json.encode(value));
  }

  public static HttpReply of(ErrorResponse.Kind kind, String message) {
    return of(new ErrorResponse(kind, message, List.of()));
  }

  public static HttpReply of(ErrorResponse problem) {
    return new HttpReply(problem.kind().status(), "application/json", Json.encode(problem));
  }
}
