package org.accrete.verification.simulator;

import org.accrete.base.routing.Routing;
import org.accrete.control.port.Timings;
import org.accrete.control.port.Tuning;
import org.accrete.engine.port.Sizing;
import org.accrete.language.planner.Thresholds;
import org.accrete.storage.message.Chunking;
import org.accrete.verification.programs.Dice;

/** Shrinks sizes at random, so that a few hundred rows meet the boundaries that billions would. */
final class Tunings {
  private Tunings() {}

  /** For a drill. No step has more rows than a {@link Pace} charges time for. */
  static Tuning of(Equipment equipment) {
    Sizing usual = Sizing.standard();
    return new Tuning(
        Timings.DEFAULT,
        new Thresholds(
            0, Thresholds.DEFAULT.hubRows(), 0, 0, 100_000, Thresholds.DEFAULT.mostDemanded()),
        Chunking.DEFAULT,
        Routing.DEFAULT,
        new Sizing(
            4,
            32,
            256 << 10,
            8,
            1 << 20,
            256,
            equipment.generationNanos(),
            usual.firingNanos(),
            1 << 30));
  }

  static Tuning draw(Dice dice, Layout layout, Setup setup) {
    boolean hurried = setup.isStorm() || setup.isRace();
    Timings usual = Timings.DEFAULT;
    long copiedRows = hurried ? 0 : dice.oneOf(0, 0, 30, 300, 100_000);
    long hubRows = dice.oneOf(2, 5, 20, 2_000);
    long wholeRows = dice.oneOf(0, 20, 100_000);
    long propagatedEdges = setup.isAmbush() ? 0 : dice.oneOf(0, 100_000);
    long largeRows = setup.isRace() ? 100_000 : dice.oneOf(0, 100_000);
    Thresholds thresholds =
        new Thresholds(copiedRows, hubRows, wholeRows, propagatedEdges, largeRows, largeRows);
    boolean small = !layout.isLarge();
    int scale = setup.isBulky() ? 100 : 1;
    return new Tuning(
        new Timings(
                usual.heartbeatNanos(),
                usual.silenceNanos(),
                small ? dice.oneOf(1, 2, 32) : usual.fanOut(),
                usual.helloNanos())
            .forCluster(layout.nodes(), 1),
        thresholds,
        new Chunking((int) dice.magnitude(200L * scale, 100_000)),
        small && dice.chance(0.4) ? new Routing(0) : Routing.DEFAULT,
        new Sizing(
            (int) dice.magnitude(2L * scale, 1024),
            (int) dice.magnitude(4L * scale, hurried ? 8 : 16_384),
            (int) dice.magnitude(200L * scale, 4 << 20),
            (int) dice.magnitude(1, 100),
            1 << 20,
            (int) dice.magnitude(setup.isStorm() ? 500 : 64L * scale, 100_000),
            small && !setup.isBulky()
                ? dice.magnitude(2_000_000, hurried ? 4_000_000 : 100_000_000)
                : 100_000_000,
            dice.oneOf(0, 0, 1_000_000_000),
            1 << 30));
  }
}
