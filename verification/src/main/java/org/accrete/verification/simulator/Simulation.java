package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.Timeline;

/**
 * One cluster's life: it forms, analysts work while faults strike, it repairs itself, loses one
 * more disk, and must still have everything that it acknowledged.
 */
final class Simulation {

  /** A little less, so that the operator can say what is wrong. */
  private static final long OPERATORS_PATIENCE = Scenario.DEADLINE - 10 * SECOND;

  private final Timeline timeline = new Timeline();
  private final PromiseMonitor monitor;
  private final RandomScenario scenario;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SimulatedOperator operator;
  private final FaultScheduler faults;
  private final List<SimulatedAnalyst> analysts = new ArrayList<>();

  private Simulation(RandomScenario scenario) {
    this.scenario = scenario;
    random = new SeededRandom(scenario.calm() ? ~scenario.seed() : scenario.seed()).fork();
    ClusterShape shape = ClusterShape.draw(random, scenario);
    LatencyModel latencies = drawPace();
    cluster =
        new SimulatedCluster(
            timeline,
            shape,
            latencies,
            ScaledTunings.draw(random, shape, scenario)
                .withSmallQueryRows(scenario.smallQueryRows()),
            random.fork());
    cluster.budgetBytes = scenario.budgetBytes();
    DrillSettings twin = new DrillSettings(shape, latencies, cluster.tuning, cluster.budgetBytes);
    monitor =
        new PromiseMonitor(
            timeline, example -> DrillCluster.runFaultFree(twin, example), cluster.log::entries);
    client = new SimulatedClient(cluster, random.fork());
    operator = new SimulatedOperator(cluster, client, monitor);

    faults = new FaultScheduler(cluster, client, monitor, random.fork(), scenario);
    timeline.log(shape + "\n" + latencies + "\n" + cluster.tuning);
  }

  static ScenarioResult run(RandomScenario scenario) {
    Simulation simulation = new Simulation(scenario);
    return ScenarioResult.of(scenario, simulation.cluster, simulation.monitor, simulation::play);
  }

  private void play() {
    createAnalysts();
    cluster.machines.forEach(SimulatedMachine::start);
    await(operator.settle(OPERATORS_PATIENCE));
    faults.begin();
    await(SimulatedOperator.all(analysts.stream().map(analyst -> analyst.work(faults::hasMore))));
    faults.end();
    timeline.runUntil(() -> false, Math.max(0, faults.quietFrom() - timeline.now()));
    boolean whole = !faults.causedDisaster();
    if (whole) {
      await(operator.settle(OPERATORS_PATIENCE).thenCompose(_ -> operator.listQueries()));
      await(operator.countCopies());
    }
    if (!scenario.calm()) {
      if (whole && cluster.shape.hosts() > 1 && random.chance(0.5)) {
        faults.emptyOneDisk();
      }
      timeline.log("the audit begins");
      await(SimulatedOperator.all(analysts.stream().map(SimulatedAnalyst::audit)));
    }
    if (whole) {
      await(operator.deleteEverything(OPERATORS_PATIENCE));
    }
  }

  private void createAnalysts() {
    int count =
        scenario.isStorm() || scenario.isBulky()
            ? 1
            : scenario.calm() ? 3 : random.oneOf(1, 1, 1, 2, 3);
    while (analysts.size() < count) {
      String name = "analyst" + analysts.size();
      Example example = Example.draw(random.fork(), Dialect.WHOLE, drawSize());
      timeline.log(name + " has this program:\n" + example);
      analysts.add(new SimulatedAnalyst(name, example, timeline, client, monitor, random.fork()));
    }
    monitor.count("programs", count);
  }

  private LatencyModel drawPace() {
    if (scenario.isBulky() || (scenario.calm() && random.chance(0.7))) {
      return LatencyModel.FAST;
    }
    return scenario.isRace()
        ? LatencyModel.racing(random)
        : LatencyModel.draw(random, scenario.isStorm());
  }

  private ExampleSize drawSize() {
    if (scenario.isBulky()) {
      return ExampleSize.LARGE;
    }
    if (scenario.isAmbush() && random.chance(0.7)) {
      return ExampleSize.COMPONENTS;
    }
    if (scenario.mode() == RandomScenario.Mode.TASKS) {
      return ExampleSize.SMALL;
    }
    if (scenario.isStorm() || scenario.isRace()) {
      return random.oneOf(ExampleSize.DEEP, ExampleSize.BRITTLE, ExampleSize.BRITTLE);
    }
    return random.chance(scenario.calm() ? 0.15 : 0.6) ? ExampleSize.DEEP : ExampleSize.SMALL;
  }

  private void await(CompletableFuture<?> work) {
    long began = timeline.now();

    BooleanSupplier done = monitor.follow("a request", work)::isDone;
    while (!timeline.runUntil(done, SECOND)) {

      if (timeline.now() > Math.max(began, faults.quietFrom()) + Scenario.DEADLINE) {
        monitor.observe(new Observation.Overdue(client.waiting()));
        break;
      }
    }
    // A broken promise throws from the next event.
    timeline.runUntil(() -> false, MILLISECOND);
  }
}
