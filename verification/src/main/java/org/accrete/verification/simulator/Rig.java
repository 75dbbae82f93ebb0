package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.api.Service;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.Seats;
import org.accrete.language.program.Relation;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;

/**
 * A cluster that does just what a drill says, one thing after another. Its intervals are the real
 * ones and only its sizes are shrunk, so a few thousand slow rows stand for minutes of real work.
 * Every promise is checked meanwhile.
 */
public final class Rig {
  private static final long PATIENCE = 600 * SECOND;

  private final Timeline timeline = new Timeline();
  private final Witness witness = new Witness(timeline);
  private final Dice dice;
  private final Cluster cluster;
  private final Client client;
  private final Damage damage;
  private int requests;

  private Rig(long seed, Equipment equipment) {
    dice = new Dice(seed).fork();
    Layout layout = new Layout(equipment.nodes(), 1, 3, 1, 2 * equipment.nodes());
    cluster = new Cluster(timeline, layout, equipment.pace(), Tunings.of(equipment), dice.fork());
    cluster.budgetBytes = equipment.budgetBytes();
    client = new Client(cluster, dice.fork());
    damage = new Damage(cluster, client, witness, dice.fork());
  }

  /** Forms the cluster, and plays the script on it. */
  public static Report play(Scenario scenario, Equipment equipment, Consumer<Rig> script) {
    Rig rig = new Rig(scenario.seed(), equipment);
    return Report.of(
        scenario,
        rig.cluster,
        rig.witness,
        () -> {
          rig.cluster.machines.forEach(Machine::start);
          rig.settle();
          script.accept(rig);
        });
  }

  public Dice dice() {
    return dice;
  }

  public Timeline timeline() {
    return timeline;
  }

  public SimulatedNetwork network() {
    return cluster.network;
  }

  public List<NodeId> nodes() {
    return cluster.machines.stream().map(machine -> machine.id).toList();
  }

  /** The nodes that are not coordinators. */
  public List<NodeId> workers() {
    return nodes().stream().filter(node -> !cluster.coordinators.contains(node)).toList();
  }

  /** The holders of some partition, without whom the coordinators still have a majority. */
  public List<NodeId> twoHolders() {
    return state().roster().placement().stream()
        .map(Seats::holders)
        .filter(both -> !Collections.disjoint(both, workers()))
        .findFirst()
        .orElseThrow();
  }

  /** What the coordinators have committed. */
  public Catalogue state() {
    CommittedState state =
        new CommittedState(cluster.alive().getFirst().life().orElseThrow().process());
    cluster.log.entries().forEach(state::apply);
    Catalogue catalogue = new Catalogue();
    catalogue.apply(state.whole().edits());
    return catalogue;
  }

  /** Waits until everything has two copies, and every node its share. */
  public void settle() {
    await(new Operator(cluster, client, witness).settle(PATIENCE / 2));
  }

  /** Loads any input as a data set of its own, and returns the number of a query over it. */
  public long submit(Example example) {
    String name = "drill" + ++requests;
    Map<Relation, List<List<Value>>> input = new LinkedHashMap<>();
    example.program().inputs().forEach(each -> input.put(each, example.inputs().get(each.name())));
    Optional<String> dataset = Optional.of(name).filter(_ -> !input.isEmpty());
    Loader loader = new Loader(client, dice, Caller.OPERATOR, name, cluster.layout::partitions);
    dataset.ifPresent(_ -> await(loader.load(input)));
    QueryRequest request =
        new QueryRequest(
            name, Example.FILE, example.text(), dataset, Map.of(), Optional.empty(), 0, 0);
    long query = ask(service -> service.submit(Caller.OPERATOR, request)).id();
    witness.see(new Observation.Submitted(query, example));
    return query;
  }

  public QueryStatus status(long query) {
    return ask(service -> service.status(query));
  }

  /** Waits for the query to end, and has its answer checked. */
  public QueryStatus finish(long query) {
    QueryStatus ended = await(new Inquiry(timeline, client, witness, dice, status(query)).follow());
    ended
        .stages()
        .forEach(stage -> timeline.tell("  %s: %.1f s".formatted(stage.title(), stage.seconds())));
    ended.recoveries().forEach(recovery -> timeline.tell("  " + recovery));
    return ended;
  }

  /** Repeats the request at random nodes until it is answered. */
  public <T> T ask(Function<Service, CompletableFuture<T>> request) {
    return await(client.call("a request", request));
  }

  /** Makes the request once, at one node, and does not wait. */
  public <T> CompletableFuture<T> askAt(
      NodeId node, Function<Service, CompletableFuture<T>> request) {
    return request.apply(cluster.machine(node).life().orElseThrow().node().service());
  }

  /** Reads the rows of a snapshot by its number, as the readers of its pages do. */
  public void read(Answer snapshot) {
    await(
        Inquiry.read(
            client, ask(service -> service.snapshot(snapshot.query(), snapshot.sequence()))));
  }

  /** The mishap begins now, and ends by itself. */
  public void strike(Mishap mishap, NodeId victim, long nanos) {
    timeline.tell("%s at %s for %.2f s".formatted(mishap, victim, nanos / 1e9));
    witness.count("faults: " + mishap, 1);
    witness.see(new Observation.Struck(mishap.harm));
    timeline.after(nanos, damage.inflict(mishap, cluster.machine(victim)));
  }

  public void pass(long nanos) {
    timeline.runUntil(() -> false, nanos);
  }

  public <T> T await(CompletableFuture<T> work) {
    if (!timeline.runUntil(work::isDone, PATIENCE)) {
      throw new AssertionError("still waiting for " + client.waiting());
    }
    // A broken promise throws from the next event.
    pass(0);
    if (work.isCompletedExceptionally()) {
      throw new AssertionError("a request was refused: " + work.exceptionNow().getMessage());
    }
    return work.resultNow();
  }

  /** Fails the drill if the figure is too high. The story has it in any case. */
  public void limit(String what, Number figure, double most) {
    String line =
        String.format(Locale.ROOT, "%s: %.1f, of at most %.1f", what, figure.doubleValue(), most);
    timeline.tell(line);
    if (figure.doubleValue() > most) {
      throw new AssertionError(line);
    }
  }
}
