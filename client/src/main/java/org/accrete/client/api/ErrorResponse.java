package org.accrete.client.api;

import java.util.List;

/**
 * The body of every answer that is not a success.
 *
 * @param message names the place, the cause and the remedy; ready to show to a user
 * @param diagnostics where a program is at fault; otherwise empty
 */
public record ErrorResponse(Kind kind, String message, List<Diagnostic> diagnostics) {

  /** What a client should do next. Only those with status 503 are worth trying again. */
  public enum Kind {
    /** The request, its program or its input is wrong. */
    INVALID(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    /** The nodes' copies of an input may differ: load it again, comparing every byte. */
    CONFLICT(409),
    /** An earlier copy of the request may have taken effect, and its outcome is no longer kept. */
    GONE(410),
    /** The change's target has changed since the version that it names. */
    PRECONDITION_FAILED(412),
    /** The change would destroy something, and names no version. */
    PRECONDITION_REQUIRED(428),
    /** The operation was tried and failed, for instance on a full disk. */
    FAILED(500),
    /** No answer now: try again, here or at another node. */
    UNAVAILABLE(503),
    /** As {@link #UNAVAILABLE}, about a query that was running when this node last heard. */
    STALLED(503),

    /** As {@link #UNAVAILABLE}, about the cluster's status: too many coordinators are missing. */
    NO_QUORUM(503),

    /** As {@link #UNAVAILABLE}, about a node's readiness: it works, but too slowly. */
    SICK(503);

    private final int status;

    Kind(int status) {
      this.status = status;
    }

    public int status() {
      return status;
    }
  }

  /**
   * One error or warning in a program. Lines and columns count from 1.
   *
   * @param text all of it, with the line of the program, ready to show
   */
  public record Diagnostic(
      String file, int line, int column, int length, String message, String remedy, String text) {}
}
