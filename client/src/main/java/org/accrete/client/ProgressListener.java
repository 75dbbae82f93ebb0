package org.accrete.client;

/** Hears how far a load or a fetch has got. Calls come from several threads. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (_, _) -> {};

  /** The rows moved so far, and the fraction of the whole that is done. */
  void update(long rows, double fraction);

  /** A load has stored its rows, and has clustered this fraction. At 1 it waits for copies. */
  default void clustered(double fraction) {}
}
