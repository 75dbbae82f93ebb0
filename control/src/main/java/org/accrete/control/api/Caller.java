package org.accrete.control.api;

import org.accrete.core.wire.Tag;

/** Who asks, as the token showed. The operator may touch everyone's work. */
public record Caller(@Tag(1) String analyst, @Tag(2) boolean operator) {
  public static final Caller OPERATOR = new Caller("operator", true);

  /** Refuses unless the caller may change {@code what}, which belongs to {@code owner}. */
  public void mustOwn(String owner, String what) {
    if (!operator && !analyst.equals(owner)) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN, what + " belongs to " + owner + "; ask them or the operator");
    }
  }
}
