package org.accrete.verification.simulator;

import org.accrete.engine.port.Sizing;
import org.accrete.verification.simulator.world.Pace;

/**
 * What a {@link Rig} is made of.
 *
 * @param budgetBytes what a node may hold before its memory is short
 */
public record Equipment(int nodes, Pace pace, long generationNanos, long budgetBytes) {
  /** Brisk nodes with memory to spare. */
  public static Equipment of(int nodes) {
    return new Equipment(nodes, Pace.BRISK, Sizing.standard().generationNanos(), Long.MAX_VALUE);
  }

  /** Nodes that handle 500 rows a second, and whose waves are slow enough to simulate minutes. */
  public static Equipment slow(int nodes) {
    return of(nodes).at(Pace.PLODDING);
  }

  public Equipment at(Pace other) {
    return new Equipment(nodes, other, generationNanos, budgetBytes);
  }

  public Equipment withGenerationsOf(long nanos) {
    return new Equipment(nodes, pace, nanos, budgetBytes);
  }

  public Equipment shortOfMemory() {
    return new Equipment(nodes, pace, generationNanos, 1);
  }
}
