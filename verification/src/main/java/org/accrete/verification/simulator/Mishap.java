package org.accrete.verification.simulator;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.promises.Observation.Harm;

/** The faults that can be injected, and how often each is drawn. */
public enum Mishap {
  /** One process dies, and its peers' connections are refused. */
  KILL(12, Harm.CRASH),
  /** A host goes silent, and loses what it had not synced. */
  POWER_CUT(10, Harm.CRASH),
  /** A process dies, and some checkpoints everywhere turn out to have lost their ends. */
  KILL_WITH_STALE_CHECKPOINTS(4, Harm.DISTURBANCE),
  EMPTY_DISK(6, Harm.CRASH),
  OLD_DISK(6, Harm.CRASH),
  CORRUPT_DISK(4, Harm.CRASH),
  /** A host goes silent for good. */
  DESTRUCTION(5, Harm.CRASH),
  /** Every host loses power at once. */
  BLACKOUT(4, Harm.DISTURBANCE),
  PAUSE(6, Harm.DISTURBANCE),
  PARTITION(5, Harm.DISTURBANCE),
  ONE_WAY_PARTITION(4, Harm.DISTURBANCE),
  /** One node loses some of its peers and keeps the others. */
  PARTIAL_PARTITION(4, Harm.DISTURBANCE),
  /** Some bulk traffic is held up or lost, while heartbeats pass. */
  BAD_LINK(8, Harm.DISTURBANCE),
  /** Links break again and again, and each time lose one frame. */
  FLAKY_LINKS(8, Harm.DISTURBANCE),
  ELECTION(4, Harm.DISTURBANCE),
  /** The operator takes a node's partitions away, and later lets it have them back. */
  DRAIN(2, Harm.DISTURBANCE),
  NEW_HOST(3, Harm.DISTURBANCE),
  FULL_DISK(3, Harm.SHORTAGE),
  FULL_MEMORY(2, Harm.SHORTAGE);

  private static final List<Mishap> URN =
      Arrays.stream(values())
          .flatMap(each -> Collections.nCopies(each.weight, each).stream())
          .toList();

  private final int weight;
  final Harm harm;

  Mishap(int weight, Harm harm) {
    this.weight = weight;
    this.harm = harm;
  }

  /**
   * What one seed draws its faults from. Half use only a few kinds, since some bugs need the same
   * fault several times running, and any other would tidy up after it.
   */
  static List<Mishap> repertoire(Dice dice, Setup setup) {
    if (setup.isStorm()) {
      return List.of(
          KILL, KILL_WITH_STALE_CHECKPOINTS, dice.oneOf(KILL_WITH_STALE_CHECKPOINTS, FLAKY_LINKS));
    }
    return dice.chance(0.5)
        ? URN
        : List.of(KILL, dice.pick(URN), dice.oneOf(KILL, FLAKY_LINKS, BAD_LINK));
  }

  /** Whether synced data is lost. */
  boolean destroysData() {
    return this == EMPTY_DISK || this == OLD_DISK || this == CORRUPT_DISK || this == DESTRUCTION;
  }
}
