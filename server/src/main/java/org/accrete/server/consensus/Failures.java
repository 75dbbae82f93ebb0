package org.accrete.server.consensus;

import java.nio.file.AccessDeniedException;

/** Words for the operator, from Ratis's long chains of exceptions. */
final class Failures {
  private Failures() {}

  static String cause(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return cause(cause);
    }
    if (failure instanceof AccessDeniedException) {
      return failure.getMessage() + " (Permission denied)";
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
