package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.Service;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.promises.Observation.Harm;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when faults strike, and whom. A clock would mostly hit an idle cluster, so the saboteur
 * counts frames instead: facts mean a stratum, parts a load, a sealing or a fetch. Some faults
 * follow another closely, to fall into its recovery. In an ambush, most wait for a wave that says
 * that a stage is sealing, since some partitions have then stopped for good and others have not.
 *
 * <p>Unless it is reckless, it destroys no host's data until the cluster has said that it is over
 * the last such loss. The promises then hold in full.
 */
final class Saboteur {
  private final Cluster cluster;
  private final Client operator;
  private final Witness witness;
  private final Dice dice;
  private final Damage damage;
  private final boolean storm;
  private final boolean ambush;
  private final boolean reckless;
  private final List<Mishap> repertoire;
  private final long longest;
  private int remaining;
  private @Nullable Traffic awaited;
  private long framesToGo;
  private boolean awaitsSeal;
  private final Seals seals = new Seals();
  private long quietFrom;
  private boolean exposed;
  private boolean hostDestroyed;
  private boolean disaster;

  Saboteur(Cluster cluster, Client operator, Witness witness, Dice dice, Setup setup) {
    this.cluster = cluster;
    this.operator = operator;
    this.witness = witness;
    this.dice = dice;
    this.damage = new Damage(cluster, operator, witness, dice.fork());
    this.reckless = dice.chance(0.06);
    this.storm = setup.isStorm();
    this.ambush = setup.isAmbush();
    this.repertoire = Mishap.repertoire(dice, setup);
    this.remaining = setup.calm() ? 0 : storm || ambush ? 8 : dice.oneOf(1, 1, 2, 2, 3, 4, 6);
    this.longest = storm ? 300 * MILLISECOND : ambush ? 2 * SECOND : 12 * SECOND;
  }

  void begin() {
    cluster.network.watch(this::count);
    arm();
  }

  void end() {
    remaining = 0;
  }

  boolean hasMore() {
    return remaining > 0;
  }

  /** When the last fault so far will be over. */
  long quietFrom() {
    return quietFrom;
  }

  boolean causedDisaster() {
    return disaster;
  }

  /** Takes one host's data at once, to test the cluster's word that it has two of everything. */
  void emptyOneDisk() {
    damage.inflict(Mishap.EMPTY_DISK, dice.pick(cluster.alive())).run();
  }

  private void arm() {
    awaitsSeal = ambush && dice.chance(0.7);
    if (awaitsSeal) {
      awaited = Traffic.WAVES;
      framesToGo = dice.between(1, 3);
      return;
    }
    if (storm) {
      awaited = Traffic.CHECKPOINTS;
      framesToGo = dice.magnitude(4, 200);
      return;
    }
    awaited =
        dice.oneOf(
            Traffic.FACTS,
            Traffic.FACTS,
            Traffic.CHECKPOINTS,
            Traffic.CHECKPOINTS,
            Traffic.PARTS,
            Traffic.WAVES,
            Traffic.CONTROL);
    // Facts follow the query's size, and all other traffic the cluster's.
    framesToGo =
        dice.magnitude(
            2, awaited == Traffic.FACTS ? 300 : 100L * Math.ceilDiv(cluster.layout.nodes(), 6));
  }

  private void count(Frame frame) {
    boolean beginsSeal = ambush && seals.isFirstNews(frame);
    if ((frame.traffic() == Traffic.RELAYED ? Traffic.FACTS : frame.traffic()) == awaited
        && (beginsSeal || !awaitsSeal)
        && --framesToGo == 0) {
      witness.count("ambushes", awaitsSeal && hasMore() ? 1 : 0);
      awaited = null;
      NodeId suspect = dice.oneOf(frame.from(), frame.to());
      cluster.timeline.after(dice.magnitude(1, 20 * MILLISECOND), () -> strike(suspect));
    } else if (frame.traffic() == Traffic.CHECKPOINTS
        && hasMore()
        && repertoire.contains(Mishap.OLD_DISK)
        && dice.chance(0.2 / cluster.layout.nodes())) {
      damage.backUp();
    }
  }

  private void strike(NodeId suspect) {
    if (remaining == 0) {
      return;
    }
    remaining--;
    Machine victim =
        cluster.machine(dice.chance(0.2) ? cluster.log.leader().orElse(suspect) : suspect);
    Mishap mishap = drawMishap();
    long lasts = dice.magnitude(50 * MILLISECOND, longest);
    boolean excessive = !isSurvivable(mishap);
    disaster |= excessive;
    cluster.timeline.tell(
        "%s at %s for %.2f s%s"
            .formatted(mishap, victim, lasts / 1e9, excessive ? ", too much" : ""));
    witness.count("faults: " + mishap, 1);
    witness.see(new Observation.Struck(excessive ? Harm.DISASTER : mishap.harm));
    cluster.timeline.after(lasts, damage.inflict(mishap, victim));
    quietFrom = Math.max(quietFrom, cluster.timeline.now() + lasts + SECOND);
    hostDestroyed |= mishap == Mishap.DESTRUCTION;
    if (mishap.destroysData()) {
      awaitRepair(cluster.onHost(victim.host));
    }
    if (!storm && dice.chance(0.3)) {
      cluster.timeline.after(
          dice.magnitude(20 * MILLISECOND, 5 * SECOND),
          () -> strike(dice.pick(cluster.machines).id));
    } else {
      arm();
    }
  }

  private Mishap drawMishap() {
    Mishap mishap = dice.pick(repertoire);
    return isSurvivable(mishap) || (reckless && mishap != Mishap.DESTRUCTION)
        ? mishap
        : drawMishap();
  }

  private boolean isSurvivable(Mishap mishap) {
    int hosts = cluster.layout.hosts();
    return !mishap.destroysData()
        || (!exposed
            && hosts >= 2
            && (mishap != Mishap.DESTRUCTION || (hosts >= 3 && !hostDestroyed)));
  }

  private void awaitRepair(List<Machine> host) {
    exposed = true;
    var _ =
        witness.follow(
            "the cluster's status",
            operator
                .poll("repair", Service::cluster, status -> isOver(host, status))
                .thenRun(
                    () -> cluster.timeline.tell("the cluster says that it has two of everything"))
                .thenRun(() -> exposed = false));
  }

  /** Whether the status shows no lack of copies, and knows that the host's earlier lives ended. */
  private static boolean isOver(List<Machine> host, ClusterStatus status) {
    return status.underReplicated() == 0
        && host.stream()
            .allMatch(
                machine -> status.nodes().stream().allMatch(node -> isCurrent(node, machine)));
  }

  private static boolean isCurrent(ClusterStatus.NodeStatus node, Machine machine) {
    return !node.id().equals(machine.id)
        || node.state() == ClusterStatus.State.DOWN
        || machine.life().filter(life -> life.pid() == node.pid()).isPresent();
  }
}
