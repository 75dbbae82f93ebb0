package org.accrete.control;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.control.tree.SharedStateCopy;
import org.accrete.control.tree.TreeNode;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.Router;
import org.accrete.runtime.Engine;
import org.accrete.runtime.fused.FusedEngine;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.storage.Storage;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.manifest.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * Passes the shared state to this node's engine and storage, and reports what storage holds.
 *
 * <p>They are told nothing until a version names this very process as a member. So they never see a
 * state from before it started, whatever was on its disk and whoever sends it one.
 */
final class StateDispatcher {

  private final NodeIdentity self;
  private final TreeNode treeNode;
  private final Engine engine;
  private final FusedEngine fusedEngine;
  private final Storage storage;
  private final Router router;
  private final UsageReporter usage;
  private final List<Consumer<Catalogue>> followers;
  private OrdersBuilder ordersBuilder = new OrdersBuilder(new Catalogue().view());
  private ClusterView view = ordersBuilder.view();
  private volatile Manifest manifest = Manifest.UNKNOWN;
  private volatile List<Long> running = List.of();
  private volatile boolean crowded;
  private volatile boolean sick;
  private volatile boolean oneStageOnFewNodes;
  private volatile Optional<ClusterPolicy> policy = Optional.empty();
  private List<ReplicaSet> replicaSet = List.of();
  private volatile Consumer<NodeId> departed = _ -> {};
  private boolean admitted;
  private long dispatchedVersion;
  private long reportFromVersion;
  private @Nullable FileReport reported;

  StateDispatcher(
      NodeIdentity self,
      TreeNode treeNode,
      Engine engine,
      FusedEngine fusedEngine,
      Storage storage,
      Router router,
      UsageReporter usage,
      List<Consumer<Catalogue>> followers) {
    this.followers = followers;
    this.self = self;
    this.treeNode = treeNode;
    this.engine = engine;
    this.fusedEngine = fusedEngine;
    this.storage = storage;
    this.router = router;
    this.usage = usage;
  }

  /** Safe for any thread. */
  void onDeparture(Consumer<NodeId> listener) {
    departed = listener;
  }

  /** Safe for any thread. */
  boolean isSick() {
    return sick;
  }

  Epoch epoch() {
    return view.epoch();
  }

  /** Safe for any thread. */
  Manifest manifest() {
    return manifest;
  }

  /** Whether the query had a stage running when this node last heard. Safe for any thread. */
  boolean wasRunning(long query) {
    return running.contains(query);
  }

  /** Empty until this node is a member. Safe for any thread. */
  Optional<ClusterPolicy> policy() {
    return policy;
  }

  boolean isCrowded() {
    return crowded;
  }

  boolean runsOneStageOnFewNodes() {
    return oneStageOnFewNodes;
  }

  /** Whether the leader may be waiting for this node's next report. */
  boolean owesReport() {
    return admitted
        && (reported == null
            || reported.reportVersion() != view.epoch().reportVersion()
            || !reported.unavailable().containsAll(reported.lacking())
            || !reported.unavailable().containsAll(reported.fetchingCold()));
  }

  void step() {
    SharedStateCopy sharedState = treeNode.sharedState();
    if (sharedState.version() != dispatchedVersion) {
      dispatchedVersion = sharedState.version();
      dispatch(sharedState.state());
    }

    ReplicaReport holdings = storage.report();
    if (admitted && holdings.version() >= reportFromVersion) {
      report(holdings);
    }
  }

  private void dispatch(Catalogue state) {
    ClusterView next = state.view();
    admitted |= next.isLive(self.id(), self.incarnation());
    if (!admitted) {
      return;
    }
    if (next != view) {
      if (next.epoch().reportVersion() != view.epoch().reportVersion()) {
        reportFromVersion = dispatchedVersion;
      }
      view.live().stream()
          .filter(member -> !next.isLive(member.id(), member.identity().incarnation()))
          .map(Member::id)
          .forEach(departed);
      view = next;
      sick = next.isLive(self.id()) && !next.isWell(self.id());
      ordersBuilder = new OrdersBuilder(next);
      List<Member> all =
          state.members().stream().sorted(Comparator.comparing(Member::host)).toList();
      int hosts = (int) all.stream().map(Member::host).distinct().count();
      List<NodeId> relays =
          next.live().stream()
              .filter(member -> !member.isRelieved() && !member.isSparedAmong(next.live().size()))
              .map(Member::id)
              .toList();
      router.update(all.stream().map(Member::id).toList(), relays, hosts);
      replicaSet =
          next.placement().stream().filter(s -> s.allHolders().contains(self.id())).toList();
    }
    policy = Optional.of(state.policy());
    running = state.all(RunningStage.class).stream().map(RunningStage::query).toList();
    oneStageOnFewNodes = running.size() == 1 && ClusterSize.isSmall(next.live().size());
    crowded = running.size() > 1 && !ClusterSize.isSmall(next.live().size());
    manifest = ordersBuilder.manifest(state, dispatchedVersion);
    usage.follow(state);
    storage.keepBelow(
        state.find(LostDecisions.class, 0).map(LostDecisions::firstOwnTable).orElse(0L));
    storage.update(manifest);
    followers.forEach(follower -> follower.accept(state));
    storage.identifyStages(
        state.stagesAndRebuilds().stream()
            .collect(Collectors.toMap(RunningStage::id, RunningStage::term)));
    if (!next.placement().isEmpty()) {
      ClusterOrders orders = ordersBuilder.orders(state);
      engine.update(orders);
      fusedEngine.update(orders);
    }
  }

  private void report(ReplicaReport holdings) {
    Set<Integer> partial = new TreeSet<>();
    Map<Integer, Long> uncheckpointed = new TreeMap<>();
    for (ReplicaSet held : replicaSet) {
      if (!holdings.completePartitions().contains(held.partition())) {
        partial.add(held.partition());
      }
      Optional<Long> oldest =
          held.backups().contains(self.id())
              ? engine.oldestUncheckpointed(held.partition())
              : engine.oldestWithStaleBackup(held.partition());
      oldest.ifPresent(stage -> uncheckpointed.put(held.partition(), stage));
    }
    Set<Integer> repairing = new TreeSet<>(partial);
    repairing.removeAll(holdings.repairedPartitions());
    long serial = reported == null ? 0 : reported.serial();
    FileReport report =
        new FileReport(
            self.id(),
            view.epoch().reportVersion(),
            serial,
            partial,
            repairing,
            new TreeSet<>(holdings.incompleteTables()),
            new TreeSet<>(holdings.fetchingCold()),
            holdings.standIns(),
            List.copyOf(holdings.unavailable()),
            holdings.keptDead().stream().filter(LostDecisions::seeks).toList(),
            uncheckpointed,
            holdings.disk(),
            reported == null ? Map.of() : reported.usageOfLoads());
    if (usage.hasNews() || !report.equals(reported)) {
      reported = report.numbered(serial + 1, usage.takeUsageOfLoads());
      treeNode.report(reported);
    }
  }
}
