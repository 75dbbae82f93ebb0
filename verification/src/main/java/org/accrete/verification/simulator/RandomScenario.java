package org.accrete.verification.simulator;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Everything that decides a simulation.
 *
 * @param nodes 0 to let the seed choose a few
 */
public record RandomScenario(long seed, Mode mode, int nodes) implements Scenario {
  /** Each has its own series of seeds. */
  public enum Mode {
    /** No faults, and the time goes to more varied programs instead. */
    CALM,
    FAULTS,
    /** Most faults wait for a stage to seal, and most programs ask for components. */
    AMBUSH,

    /** Queries are tried as small ones first. In the other series they all run in stages. */
    SMALL,

    /** Every stage that can runs as tasks. In the other series none is large enough. */
    TASKS,

    /** Most of a seed's faults are of one kind, and the kinds take turns. */
    EACH
  }

  public static RandomScenario withFaults(long seed) {
    return new RandomScenario(seed, Mode.FAULTS, 0);
  }

  public static RandomScenario withEachFault(long seed) {
    return new RandomScenario(seed, Mode.EACH, 0);
  }

  public static RandomScenario calm(long seed) {
    return new RandomScenario(seed, Mode.CALM, 0);
  }

  public static RandomScenario ambush(long seed) {
    return new RandomScenario(seed, Mode.AMBUSH, 0);
  }

  public static RandomScenario withSmallQueries(long seed) {
    return new RandomScenario(seed, Mode.SMALL, 0);
  }

  public static RandomScenario withTasks(long seed) {
    return new RandomScenario(seed, Mode.TASKS, 0);
  }

  /** How many stored rows a small query may read. With the lesser budgets many prove not to be. */
  public int smallQueryRows() {
    return mode == Mode.SMALL ? List.of(100, 1_000, 1 << 16).get(Math.floorMod(seed, 3)) : 0;
  }

  public boolean calm() {
    return mode == Mode.CALM;
  }

  public boolean isAmbush() {
    return mode == Mode.AMBUSH;
  }

  /**
   * Every fourth seed with faults is a storm: one slow recursion, which is crashed again and again
   * while it recovers. The subtlest rules of recovery matter nowhere else.
   */
  public boolean isStorm() {
    return !calm() && mode != Mode.EACH && mode != Mode.TASKS && seed % 4 == 0;
  }

  /** Every other seed with faults begins with one more, so that no kind is left to chance. */
  Optional<FaultType> openingFault() {
    return mode == Mode.FAULTS && seed % 2 != 0
        ? Optional.of(FaultType.inTurn(seed / 2))
        : Optional.empty();
  }

  /** In every eighth, facts make several hops during one wave, which tests how waves count. */
  public boolean isRace() {
    return !calm() && mode != Mode.TASKS && seed % 8 == 2;
  }

  /** Every fiftieth calm seed has thousands of rows instead of dozens, and sizes to suit. */
  public boolean isBulky() {
    return calm() && seed % 50 == 0;
  }

  /** In every seventh, nodes are short of memory, from the first byte or from up to 32 KiB on. */
  public long budgetBytes() {
    return seed % 7 == 3 ? 1L << (seed / 7 % 16) : Long.MAX_VALUE;
  }

  @Override
  public ScenarioResult run() {
    return Simulation.run(this);
  }

  @Override
  public String arguments() {
    return "--seed "
        + seed
        + (mode == Mode.FAULTS ? "" : " --" + mode.name().toLowerCase(Locale.ROOT))
        + (nodes > 0 ? " --nodes " + nodes : "");
  }
}
