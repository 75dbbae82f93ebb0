package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Size;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.Pace;
import org.accrete.verification.simulator.world.Timeline;

/**
 * One cluster's life: it forms, analysts work while faults strike, it repairs itself, loses one
 * more disk, and must still have everything that it acknowledged.
 */
final class Simulation {
  /** How long anything may take once the last fault is over. */
  private static final long DEADLINE = 180 * SECOND;

  /**
   * Some seeds' workers handle a thousand rows a second, for ever. The time that rows take them
   * beyond what they would take brisk workers does not count against the deadline, up to this much.
   */
  private static final long MOST_TOIL = 100 * DEADLINE;

  /** A little less, so that the operator can say what is wrong. */
  private static final long OPERATORS_PATIENCE = DEADLINE - 10 * SECOND;

  private final Timeline timeline = new Timeline();
  private final Witness witness = new Witness(timeline);
  private final Setup setup;
  private final Dice dice;
  private final Cluster cluster;
  private final Client client;
  private final Operator operator;
  private final Saboteur saboteur;
  private final List<Analyst> analysts = new ArrayList<>();

  private Simulation(Setup setup) {
    this.setup = setup;
    dice = new Dice(setup.calm() ? ~setup.seed() : setup.seed()).fork();
    Layout layout = Layout.draw(dice, setup);
    Pace pace = drawPace();
    cluster = new Cluster(timeline, layout, pace, Tunings.draw(dice, layout, setup), dice.fork());
    cluster.budgetBytes = setup.budgetBytes();
    client = new Client(cluster, dice.fork());
    operator = new Operator(cluster, client, witness);

    saboteur = new Saboteur(cluster, client, witness, dice.fork(), setup);
    timeline.tell(layout + "\n" + pace + "\n" + cluster.tuning);
  }

  static Report run(Setup setup) {
    Simulation simulation = new Simulation(setup);
    return Report.of(setup, simulation.cluster, simulation.witness, simulation::play);
  }

  private void play() {
    hireAnalysts();
    cluster.machines.forEach(Machine::start);
    await(operator.settle(OPERATORS_PATIENCE));
    saboteur.begin();
    await(Operator.all(analysts.stream().map(analyst -> analyst.work(saboteur::hasMore))));
    saboteur.end();
    timeline.runUntil(() -> false, Math.max(0, saboteur.quietFrom() - timeline.now()));
    boolean whole = !saboteur.causedDisaster();
    if (whole) {
      await(operator.settle(OPERATORS_PATIENCE).thenCompose(_ -> operator.listQueries()));
    }
    if (!setup.calm()) {
      if (whole && cluster.layout.hosts() > 1 && dice.chance(0.5)) {
        saboteur.emptyOneDisk();
      }
      timeline.tell("the audit begins");
      await(Operator.all(analysts.stream().map(Analyst::audit)));
    }
    if (whole) {
      await(operator.clearOut(OPERATORS_PATIENCE));
    }
  }

  private void hireAnalysts() {
    int count =
        setup.isStorm() || setup.isBulky() ? 1 : setup.calm() ? 3 : dice.oneOf(1, 1, 1, 2, 3);
    while (analysts.size() < count) {
      String name = "analyst" + analysts.size();
      Example example = Example.draw(dice.fork(), Dialect.WHOLE, drawSize());
      timeline.tell(name + " has this program:\n" + example);
      analysts.add(new Analyst(name, example, timeline, client, witness, dice.fork()));
    }
    witness.count("programs", count);
  }

  private Pace drawPace() {
    if (setup.isBulky() || (setup.calm() && dice.chance(0.7))) {
      return Pace.BRISK;
    }
    return setup.isRace() ? Pace.racing(dice) : Pace.draw(dice, setup.isStorm());
  }

  private Size drawSize() {
    if (setup.isBulky()) {
      return Size.LARGE;
    }
    if (setup.isAmbush() && dice.chance(0.7)) {
      return Size.COMPONENTS;
    }
    if (setup.isStorm() || setup.isRace()) {
      return dice.oneOf(Size.DEEP, Size.BRITTLE, Size.BRITTLE);
    }
    return dice.chance(setup.calm() ? 0.15 : 0.6) ? Size.DEEP : Size.SMALL;
  }

  private void await(CompletableFuture<?> work) {
    long began = timeline.now();
    long toilBefore = timeline.toil();
    BooleanSupplier done = witness.follow("a request", work)::isDone;
    while (!timeline.runUntil(done, SECOND)) {
      if (timeline.now() < saboteur.quietFrom()) {
        toilBefore = timeline.toil();
      }
      long toil = Math.min(MOST_TOIL, timeline.toil() - toilBefore);
      if (timeline.now() > Math.max(began, saboteur.quietFrom()) + DEADLINE + toil) {
        witness.see(new Observation.Overdue(client.waiting()));
        break;
      }
    }
    // A broken promise throws from the next event.
    timeline.runUntil(() -> false, MILLISECOND);
  }
}
