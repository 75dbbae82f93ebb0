package org.accrete.engine.port;

/** In this epoch, every fact that was fired after generation {@code point} is pending again. */
public record Rewind(long epoch, int point) {
  /** The generation before any firing. */
  public static final int NOTHING = 0;

  /** The first entry in a stage's history. */
  public static Rewind start(long epoch) {
    return new Rewind(epoch, NOTHING);
  }
}
