package org.accrete.core.wire;

/** Some bytes are not an encoding of the type that was asked for. */
public final class MalformedMessage extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public MalformedMessage(String reason) {
    super(reason);
  }

  MalformedMessage(String reason, Throwable cause) {
    super(reason, cause);
  }
}
