package org.accrete.control.api;

import org.accrete.core.wire.Tag;

/**
 * What is wrong with a member that answers, but is far slower than the others.
 *
 * @param reason for the operator, as in "its disk has not answered for 5 s"
 * @param relieved whether its work has been taken away, which the cluster cannot always afford
 */
public record Sickness(@Tag(1) Resource resource, @Tag(2) String reason, @Tag(3) boolean relieved) {
  public static final String KEEPS_PAUSING = "it keeps pausing";

  /** Begins the reason of a disk that is hung, and not only slow. */
  public static final String UNANSWERED = "its disk left a call unanswered";

  /** What can be slow. Slow processors make the others seem slow too. */
  public enum Resource {
    @Tag(1)
    PROCESSOR,
    @Tag(2)
    DISK,
    @Tag(3)
    LINK
  }

  public boolean isHung() {
    return reason.startsWith(UNANSWERED);
  }

  public Sickness withRelieved(boolean value) {
    return new Sickness(resource, reason, value);
  }
}
