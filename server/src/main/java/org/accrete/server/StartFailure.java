package org.accrete.server;

/** A node cannot start. The message is for the operator, and names the remedy. */
public final class StartFailure extends Exception {
  private static final long serialVersionUID = 1L;

  public StartFailure(String message) {
    super(message);
  }
}
