package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when faults strike, and whom. A clock would mostly hit an idle cluster, so this counts
 * frames instead: facts mean a stratum, parts a load, a sealing or a fetch. Some faults follow
 * another closely, to fall into its recovery. In an ambush, most wait for a wave that says that a
 * stage is sealing, since some partitions have then stopped for good and others have not.
 *
 * <p>In most seeds it destroys no host's data until the cluster has said that it is over the last
 * such loss. The promises then hold in full.
 */
final class FaultScheduler {
  private static final long TIME_TO_SCRUB = 45 * SECOND;

  /** Longer than the checkers would let a query wait for it. */
  private static final long LONGEST_SICKNESS = 120 * SECOND;

  private final SimulatedCluster cluster;
  private final SimulatedClient operator;
  private final PromiseMonitor monitor;
  private final SeededRandom random;
  private final FaultInjector injector;
  private final boolean storm;
  private final boolean ambush;
  private final boolean mayExceedTolerance;
  private final List<FaultType> faultTypes;
  private final long longest;
  private Optional<FaultType> openingFault;
  private final ComponentAmbush componentAmbush;
  private boolean ended;
  private int remaining;
  private @Nullable Traffic awaited;
  private long framesToGo;
  private boolean awaitsSeal;
  private final SealDetector sealDetector = new SealDetector();
  private long quietFrom;
  private boolean awaitingRepair;
  private final Set<String> destroyedHosts = new HashSet<>();
  private boolean disaster;

  /**
   * A second bad bit in a block makes that copy of it a loss, of which the status knows nothing.
   */
  private long scrubbedFrom;

  FaultScheduler(
      SimulatedCluster cluster,
      SimulatedClient operator,
      PromiseMonitor monitor,
      SeededRandom random,
      RandomScenario scenario) {
    this.cluster = cluster;
    this.operator = operator;
    this.monitor = monitor;
    this.random = random;
    this.injector = new FaultInjector(cluster, operator, monitor, random.fork());
    this.mayExceedTolerance = random.chance(0.06);
    this.storm = scenario.isStorm();
    this.ambush = scenario.isAmbush();
    this.faultTypes = FaultType.drawMix(random, scenario);
    this.remaining = scenario.calm() ? 0 : storm || ambush ? 8 : random.oneOf(1, 1, 2, 2, 3, 4, 6);
    this.openingFault = scenario.openingFault();
    this.remaining += openingFault.isPresent() ? 1 : 0;
    this.componentAmbush = new ComponentAmbush(cluster, random);
    this.longest = storm ? 300 * MILLISECOND : ambush ? 2 * SECOND : 12 * SECOND;
  }

  void begin() {
    cluster.network.watch(this::count);
    arm();
  }

  void end() {
    remaining = 0;
    ended = true;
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
    injector.inject(FaultType.EMPTY_DISK, random.pick(cluster.alive())).run();
  }

  private void arm() {
    awaitsSeal = ambush && random.chance(0.7);
    if (awaitsSeal) {
      awaited = Traffic.WAVES;
      framesToGo = random.between(1, 3);
      return;
    }
    if (storm) {
      awaited = Traffic.CHECKPOINTS;
      framesToGo = random.logUniform(4, 200);
      return;
    }
    awaited =
        random.oneOf(
            Traffic.FACTS,
            Traffic.FACTS,
            Traffic.CHECKPOINTS,
            Traffic.CHECKPOINTS,
            Traffic.PARTS,
            Traffic.WAVES,
            Traffic.CONTROL);
    // Facts follow the query's size, and all other traffic the cluster's.
    framesToGo =
        random.logUniform(
            2, awaited == Traffic.FACTS ? 300 : 100L * Math.ceilDiv(cluster.shape.nodes(), 6));
  }

  private void count(Frame frame) {
    boolean beginsSeal = ambush && sealDetector.announcesNewSeal(frame);
    if (ambush && !ended && componentAmbush.strikesAt(frame, beginsSeal)) {
      cluster.timeline.after(1, () -> inject(frame.to()));
    }
    boolean carriesRows = frame.traffic() == Traffic.RELAYED || frame.traffic() == Traffic.RANGES;
    if ((carriesRows ? Traffic.FACTS : frame.traffic()) == awaited
        && (beginsSeal || !awaitsSeal)
        && --framesToGo == 0) {
      monitor.count("ambushes", awaitsSeal && hasMore() ? 1 : 0);
      awaited = null;
      NodeId suspect = random.oneOf(frame.from(), frame.to());
      cluster.timeline.after(random.logUniform(1, 20 * MILLISECOND), () -> injectNext(suspect));
    } else if ((frame.traffic() == Traffic.CHECKPOINTS || frame.traffic() == Traffic.RANGES)
        && hasMore()
        && faultTypes.contains(FaultType.OLD_DISK)
        && random.chance(0.2 / cluster.shape.nodes())) {
      injector.backUp();
    }
  }

  private void injectNext(NodeId suspect) {
    if (remaining == 0) {
      return;
    }
    remaining--;
    inject(suspect);
    if (!storm && random.chance(0.3)) {
      cluster.timeline.after(
          random.logUniform(20 * MILLISECOND, 5 * SECOND),
          () -> injectNext(random.pick(cluster.machines).id));
    } else {
      arm();
    }
  }

  private void inject(NodeId suspect) {
    SimulatedMachine victim =
        cluster.machine(random.chance(0.2) ? cluster.log.leader().orElse(suspect) : suspect);
    FaultType faultType = drawMishap();
    boolean sickness = faultType.severity == FaultSeverity.SICKNESS;
    long lasts =
        sickness
            ? random.logUniform(2 * SECOND, LONGEST_SICKNESS)
            : random.logUniform(50 * MILLISECOND, longest);
    // Two hosts need each other, however slow one is.
    FaultSeverity severity =
        sickness && cluster.shape.hosts() < 3 ? FaultSeverity.DISTURBANCE : faultType.severity;
    boolean excessive = !isSurvivable(faultType);
    disaster |= excessive;
    cluster.timeline.log(
        "%s at %s for %.2f s%s"
            .formatted(faultType, victim, lasts / 1e9, excessive ? ", too much" : ""));
    monitor.count("faults: " + faultType, 1);
    monitor.observe(
        new Observation.FaultInjected(excessive ? FaultSeverity.DISASTER : severity, lasts));
    cluster.timeline.after(lasts, injector.inject(faultType, victim));
    quietFrom = Math.max(quietFrom, cluster.timeline.now() + lasts + SECOND);
    if (faultType == FaultType.DESTRUCTION) {
      monitor.count("hosts destroyed after another", destroyedHosts.isEmpty() ? 0 : 1);
      destroyedHosts.add(victim.host);
    }
    if (faultType == FaultType.ROT) {
      scrubbedFrom = cluster.timeline.now() + TIME_TO_SCRUB;
    }
    if (faultType.destroysData()) {
      awaitRepair(cluster.onHost(victim.host));
    }
  }

  private FaultType drawMishap() {
    FaultType faultType = openingFault.orElseGet(() -> random.pick(faultTypes));
    openingFault = Optional.empty();
    return isSurvivable(faultType) || (mayExceedTolerance && faultType != FaultType.DESTRUCTION)
        ? faultType
        : drawMishap();
  }

  private boolean isSurvivable(FaultType faultType) {
    int hosts = cluster.shape.hosts();
    return !faultType.destroysData()
        || (!awaitingRepair
            && (faultType != FaultType.ROT || cluster.timeline.now() >= scrubbedFrom)
            && hosts >= 2
            && (faultType != FaultType.DESTRUCTION || maySpareAHost()));
  }

  /** Two must remain, and any coordinator that was destroyed earlier must have been replaced. */
  private boolean maySpareAHost() {
    return cluster.shape.hosts() - destroyedHosts.size() >= 3
        && cluster.log.voters().stream()
            .noneMatch(voter -> destroyedHosts.contains(cluster.machine(voter).host));
  }

  private void awaitRepair(List<SimulatedMachine> host) {
    awaitingRepair = true;
    var _ =
        monitor.follow(
            "the cluster's status",
            operator
                .poll("repair", ClusterService::cluster, status -> isOver(host, status))
                .thenRun(() -> cluster.timeline.log("the cluster says that it has every copy"))
                .thenRun(() -> awaitingRepair = false));
  }

  /**
   * Whether the status shows no lack of copies, and knows that the host's earlier processes ended.
   */
  private static boolean isOver(List<SimulatedMachine> host, ClusterReport status) {
    return status.copies().incomplete() == 0
        && host.stream()
            .allMatch(
                machine -> status.nodes().stream().allMatch(node -> isCurrent(node, machine)));
  }

  private static boolean isCurrent(ClusterReport.NodeStatus node, SimulatedMachine machine) {
    return !node.id().equals(machine.id)
        || node.state() == ClusterReport.State.DOWN
        || machine.incarnation().filter(incarnation -> incarnation.pid() == node.pid()).isPresent();
  }
}
