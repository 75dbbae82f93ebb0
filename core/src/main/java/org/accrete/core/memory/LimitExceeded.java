package org.accrete.core.memory;

/**
 * A query asked for more than one query may have of a node. It fails that query and nothing else.
 * The message is for the analyst, and names the remedy.
 */
public final class LimitExceeded extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public LimitExceeded(String reason) {
    super(reason);
  }
}
