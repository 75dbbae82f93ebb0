package org.accrete.core.memory;

/**
 * What was spilled to disk has changed there, or cannot be read back. Nothing has been read from
 * it. Whatever held the block must be given up, and made again from a checkpoint or its input.
 */
public final class CorruptSpill extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptSpill(String reason) {
    super("what was spilled to disk " + reason);
  }
}
