package org.accrete.verification.simulator;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/** The faults that can be injected, and how often each is drawn. */
public enum FaultType {
  /** One process dies, and its peers' connections are refused. */
  KILL(12, FaultSeverity.CRASH),
  /** A host goes silent, and loses what it had not synced. */
  POWER_CUT(10, FaultSeverity.CRASH),
  /** A process dies, and some checkpoints everywhere turn out to have lost their ends. */
  KILL_WITH_STALE_CHECKPOINTS(4, FaultSeverity.LOST_CHECKPOINTS),
  EMPTY_DISK(6, FaultSeverity.CRASH),
  OLD_DISK(6, FaultSeverity.CRASH),
  CORRUPT_DISK(4, FaultSeverity.CRASH),
  /** Bits flip under a running node, in some of its files. */
  ROT(5, FaultSeverity.CRASH),
  /** The same in all of them. It is only for drills. */
  ROT_IN_EVERY_FILE(0, FaultSeverity.DISTURBANCE),
  /** Bits flip in what a node has spilled. Only drills and wide seeds have spills. */
  DAMAGED_SPILLS(0, FaultSeverity.DISTURBANCE),
  /** A host goes silent for good. */
  DESTRUCTION(5, FaultSeverity.DESTRUCTION),
  /** Every host loses power at once. */
  BLACKOUT(4, FaultSeverity.OUTAGE),
  PAUSE(6, FaultSeverity.DISTURBANCE),
  PARTITION(5, FaultSeverity.PARTITION),
  ONE_WAY_PARTITION(4, FaultSeverity.PARTITION),
  /** One node loses some of its peers and keeps the others. */
  PARTIAL_PARTITION(4, FaultSeverity.PARTITION),
  /** Some bulk traffic is held up or lost, while heartbeats pass. */
  BAD_LINK(8, FaultSeverity.DISTURBANCE),
  /** Links break again and again, and each time lose one frame. */
  FLAKY_LINKS(8, FaultSeverity.DISTURBANCE),
  ELECTION(4, FaultSeverity.DISTURBANCE),
  /** The operator takes a node's partitions away, and later lets it have them back. */
  DRAIN(2, FaultSeverity.DISTURBANCE),
  NEW_HOST(3, FaultSeverity.DISTURBANCE),
  FULL_DISK(3, FaultSeverity.SHORTAGE),
  FULL_MEMORY(2, FaultSeverity.SHORTAGE),

  /** A node works at a tenth of its speed. */
  SLOW_PROCESSORS(2, FaultSeverity.SICKNESS),

  /** A node runs for a tenth of the time, between pauses of 10 ms to 10 s. */
  REPEATED_PAUSES(2, FaultSeverity.SICKNESS),
  SLOW_DISK(2, FaultSeverity.SICKNESS),
  HUNG_DISK(3, FaultSeverity.SICKNESS),

  /** Data crawls to a node, from it, or both, while heartbeats pass. */
  SLOW_LINK(2, FaultSeverity.SICKNESS);

  private static final List<FaultType> WEIGHTED =
      Arrays.stream(values())
          .flatMap(each -> Collections.nCopies(each.weight, each).stream())
          .toList();

  private final int weight;
  final FaultSeverity severity;

  FaultType(int weight, FaultSeverity severity) {
    this.weight = weight;
    this.severity = severity;
  }

  /**
   * What one seed draws its faults from. Half use only a few kinds, since some bugs need the same
   * fault several times running, and any other would tidy up after it.
   */
  static List<FaultType> drawMix(SeededRandom random, RandomScenario scenario) {
    if (scenario.mode() == RandomScenario.Mode.EACH) {
      FaultType kind = inTurn(scenario.seed());
      return List.of(KILL, kind, kind, kind); // A kill stands in for what would not be survived.
    }
    if (scenario.isStorm()) {
      return List.of(
          KILL,
          KILL_WITH_STALE_CHECKPOINTS,
          random.oneOf(KILL_WITH_STALE_CHECKPOINTS, FLAKY_LINKS));
    }
    return random.chance(0.5)
        ? WEIGHTED
        : List.of(KILL, random.pick(WEIGHTED), random.oneOf(KILL, FLAKY_LINKS, BAD_LINK));
  }

  /** Successive turns give each kind that is drawn, whatever its weight. */
  static FaultType inTurn(long turn) {
    List<FaultType> kinds = WEIGHTED.stream().distinct().toList();
    return kinds.get(Math.floorMod(turn, kinds.size()));
  }

  /** Whether random seeds draw it, and not only drills. */
  boolean isDrawn() {
    return weight > 0;
  }

  /** Whether synced data is lost. */
  boolean destroysData() {
    return this == EMPTY_DISK
        || this == OLD_DISK
        || this == CORRUPT_DISK
        || this == ROT
        || this == DESTRUCTION;
  }
}
