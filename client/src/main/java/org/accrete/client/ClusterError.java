package org.accrete.client;

import java.util.Objects;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;

/** The cluster refused a request, or could not be reached. The message is ready to show. */
public final class ClusterError extends RuntimeException {
  private final ErrorResponse.Kind kind;

  public ClusterError(ErrorResponse.Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  /** What a reply other than a success says. */
  static ClusterError of(HttpReply reply) {
    try {
      ErrorResponse problem = Json.decode(ErrorResponse.class, reply.body());
      return new ClusterError(
          Objects.requireNonNullElse(problem.kind(), ErrorResponse.Kind.UNAVAILABLE),
          problem.message());
    } catch (IllegalArgumentException notOurs) {
      return new ClusterError(
          ErrorResponse.Kind.UNAVAILABLE,
          "answers with HTTP status " + reply.status() + ", and not as an Accrete node would");
    }
  }

  static ClusterError interrupted() {
    Thread.currentThread().interrupt();
    return new ClusterError(
        ErrorResponse.Kind.UNAVAILABLE, "interrupted while waiting for the cluster");
  }

  public ErrorResponse.Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
