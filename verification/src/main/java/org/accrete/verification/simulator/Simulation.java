package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.Service;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.Pace;
import org.accrete.verification.simulator.world.Timeline;

/**
 * One cluster's life: it forms, analysts work while faults strike, it repairs itself, loses one
 * more disk, and must still have everything that it acknowledged.
 */
public final class Simulation {
  /** How long anything may take once the last fault is over. */
  private static final long DEADLINE = 180 * SECOND;

  private final Timeline timeline = new Timeline();
  private final Witness witness = new Witness(timeline);
  private final Setup setup;
  private final Dice dice;
  private final Cluster cluster;
  private final Client users;
  private final Client operator;
  private final Saboteur saboteur;
  private final List<Analyst> analysts = new ArrayList<>();

  private Simulation(Setup setup) {
    this.setup = setup;
    dice = new Dice(setup.calm() ? ~setup.seed() : setup.seed()).fork();
    Layout layout = Layout.draw(dice, setup);
    Pace pace = setup.calm() && dice.chance(0.7) ? Pace.BRISK : Pace.draw(dice, setup.isStorm());
    cluster = new Cluster(timeline, layout, pace, Tunings.draw(dice, layout, setup), dice.fork());
    users = new Client(cluster, dice.fork());
    operator = new Client(cluster, dice.fork());
    
    saboteur = new Saboteur(cluster, operator, witness, dice.fork(), setup);
    timeline.tell(layout + "\n" + pace + "\n" + cluster.tuning);
  }

  public static Report run(Setup setup) {
    Simulation simulation = new Simulation(setup);
    Optional<Throwable> failure = Optional.empty();
    try (Cluster _ = simulation.cluster) {
      simulation.play();
    } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
      failure = Optional.of(thrown);
    }
    simulation.witness.count("simulated seconds", simulation.timeline.now() / SECOND);
    simulation.witness.count("events", simulation.timeline.events());
    return new Report(
        setup,
        failure,
        simulation.cluster.network.fingerprint(),
        simulation.timeline.story(),
        simulation.witness.tally());
  }

  private void play() {
    for (int count = setup.calm() ? 3 : setup.isStorm() ? 1 : dice.oneOf(1, 1, 1, 2, 3); count > 0; count--) {
      String name = "analyst" + analysts.size();
      Example example =
          Example.draw(dice.fork(), Dialect.WHOLE, setup.isStorm() || dice.chance(setup.calm() ? 0.15 : 0.6));
      timeline.tell(name + " has this program:\n" + example);
      analysts.add(new Analyst(name, example, timeline, users, witness, dice.fork()));
    }
    witness.count("programs", analysts.size());
    cluster.machines.forEach(Machine::start);
    settle();
    saboteur.begin();
    everyAnalyst(analyst -> analyst.work(saboteur::hasMore));
    saboteur.end();
    timeline.runUntil(() -> false, Math.max(0, saboteur.quietFrom() - timeline.now()));
    if (!saboteur.causedDisaster()) {
      settle();
      await(
          users
              .call("the list of queries", Service::queries)
              .thenAccept(all -> witness.see(new Observation.Listed(all))));
    }
    if (!setup.calm()) {
      if (!saboteur.causedDisaster() && cluster.layout.hosts() > 1 && dice.chance(0.5)) {
        saboteur.emptyOneDisk();
      }
      timeline.tell("the audit begins");
      everyAnalyst(Analyst::audit);
    }
    if (!saboteur.causedDisaster()) {
      checkForLeaks();
    }
    // A broken promise throws from the next event.
    timeline.runUntil(() -> false, MILLISECOND);
  }

  private void everyAnalyst(Function<Analyst, CompletableFuture<Void>> task) {
    await(
        CompletableFuture.allOf(analysts.stream().map(task).toArray(CompletableFuture<?>[]::new)));
  }

  /** Waits until every node is up and has its share. */
  private void settle() {
    long deadline = timeline.now() + DEADLINE - 10 * SECOND;
    int alive = cluster.alive().size();
    Predicate<ClusterStatus> settled =
        status ->
            status.underReplicated() == 0
                && status.moving() == 0
                && status.nodes().size() == cluster.machines.size()
                && status.nodes().stream().allMatch(this::isAsReported);
    await(
        operator
            .poll(
                "the cluster to settle",
                Service::cluster,
                settled.or(_ -> timeline.now() > deadline))
            .thenAccept(status -> witness.see(new Observation.Settled(status, alive))));
    timeline.tell("the cluster has settled");
  }

  private boolean isAsReported(ClusterStatus.NodeStatus node) {
    return cluster
        .machine(node.id())
        .life()
        .map(life -> node.state() == ClusterStatus.State.UP && life.pid() == node.pid())
        .orElse(node.state() == ClusterStatus.State.DOWN);
  }

  private void checkForLeaks() {
    Observation.Emptied clean = new Observation.Emptied(0, List.of());
    for (int tenths = 0; tenths < 1200 && !leftovers().equals(clean); tenths++) {
      timeline.runUntil(() -> false, SECOND / 10);
    }
    witness.see(leftovers());
  }

  private Observation.Emptied leftovers() {
    return new Observation.Emptied(
        cluster.machines.stream()
            .flatMap(machine -> machine.life().stream())
            .mapToLong(life -> life.memory().allocatedBytes())
            .sum(),
        cluster.alive().stream()
            .flatMap(machine ->
                machine.disk.list(Machine.CHECKPOINTS).stream().map(file -> machine + "/" + file))
            .toList());
  }

  private void await(CompletableFuture<?> work) {
    long began = timeline.now();
    long patience = saboteur.causedDisaster() ? DEADLINE / 10 : DEADLINE;
    BooleanSupplier done = witness.follow("a request", work)::isDone;
    while (!timeline.runUntil(done, SECOND)) {
      if (timeline.now() > Math.max(began, saboteur.quietFrom()) + patience) {
        witness.see(
            new Observation.Overdue(
                Stream.concat(users.waiting().stream(), operator.waiting().stream()).toList()));
        timeline.runUntil(() -> false, MILLISECOND);
        return;
      }
    }
  }
}
