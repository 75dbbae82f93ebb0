package org.accrete.control.tree;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.FileReport;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.LastSeen;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.routing.SpanningTree;

/**
 * A node's place in the tree. It talks to one parent and a bounded number of children, whatever the
 * size of the cluster.
 *
 * <p>Each node passes an update on by the tree that the update itself describes. So the change that
 * evicts a dead parent goes round it, and its subtree is never waited for or blamed.
 */
public final class TreeNode {
  private static final int HEARTBEATS_BETWEEN_CATCH_UPS = 3;
  private static final long NANOS_BETWEEN_REPORTS = 10_000_000;

  private static final class Child {
    long acknowledged;
    long catchUpAt = Long.MIN_VALUE;
  }

  private final NodeIdentity self;
  private final CoordinatorDirectory coordinators;
  private final FolderIdentity folder;
  private final HeartbeatSettings timings;
  private final Scheduler clock;
  private final ControlSender sender;
  private final PeerMonitor peerMonitor;
  private final Consumer<FileReport> reported;
  private final SharedStateCopy sharedState;
  private final UpdateTransfers transfers;
  private final Map<NodeId, Child> children = new LinkedHashMap<>();
  private Optional<NodeId> parent = Optional.empty();
  private List<NodeId> ancestors = List.of();
  private List<NodeId> detour = List.of();
  private ReportBuffer reportBuffer = new ReportBuffer();
  private long reportVersion;
  private OptionalLong pingedAt = OptionalLong.empty();
  private long beatAt = Long.MIN_VALUE;
  private long reportAt = Long.MIN_VALUE;
  private long joinRequestTurn = Long.MIN_VALUE;

  /** Makes a tree node that tells {@code reported} of each new report from its subtree. */
  public TreeNode(
      NodeIdentity self,
      CoordinatorDirectory coordinators,
      FolderIdentity folder,
      HeartbeatSettings timings,
      Scheduler clock,
      ControlSender sender,
      PeerMonitor peerMonitor,
      Consumer<FileReport> reported) {
    this.self = self;
    this.coordinators = coordinators;
    this.folder = folder;
    this.sharedState = new SharedStateCopy(folder.lastSeen().position());
    this.timings = timings;
    this.clock = clock;
    this.sender = sender;
    this.transfers = new UpdateTransfers(sender);
    this.peerMonitor = peerMonitor;
    this.reported = reported;
  }

  public SharedStateCopy sharedState() {
    return sharedState;
  }

  /** When this node last heard from its parent, if ever. */
  public OptionalLong pingedAt() {
    return pingedAt;
  }

  /** The nodes between this one and the leader, avoiding a parent that cannot be relied on. */
  public List<NodeId> ancestors() {
    return outOfTouch(clock.nanos()) ? detour : ancestors;
  }

  /** Whether reports are being held back for a moment, to go up together. */
  public boolean owesReports() {
    return reportBuffer.hasUnsent() && parent.isPresent();
  }

  public void step() {
    long now = clock.nanos();
    if (now >= beatAt) {
      beatAt = now + timings.heartbeatNanos();
      children.forEach(this::ping);

      if (isTurnToAskToJoin(now) && outOfTouch(now)) {
        List<NodeId> contacts = coordinators.contacts();
        sender.send(contacts, new ControlMessage.JoinRequest(self, contacts));
      }
    }
    if (owesReports() && now >= reportAt) {
      reportAt = now + NANOS_BETWEEN_REPORTS;
      pong(parent.orElseThrow(), false);
    }
  }

  public void update(ControlMessage.Update update) {
    List<ControlMessage.Update> applied = sharedState.accept(update);
    ClusterView view = sharedState.state().view();
    if (!applied.isEmpty()) {
      folder.record(new LastSeen(sharedState.position(), view.coordinators()));
      coordinators.follow(view.coordinators(), view.isLive(self.id(), self.incarnation()));
    }
    if (view.epoch().reportVersion() != reportVersion) {
      joinTree(view);
    }
    applied.forEach(next -> transfers.send(children.keySet(), next));
  }

  /** Takes a piece of an update, and returns the update once it is whole. */
  public Optional<ControlMessage.Update> assemble(NodeId from, ControlMessage.UpdatePiece piece) {
    return transfers.receive(from, piece, sharedState.version());
  }

  public void pieceRequested(NodeId from, ControlMessage.PieceRequest request) {
    transfers.requested(from, request);
  }

  /** Refers a node to the coordinators, if its request has missed the leader. */
  public void joinRequested(NodeId from, ControlMessage.JoinRequest request) {
    ClusterView view = sharedState.state().view();
    if (!outOfTouch(clock.nanos()) && !request.asked().contains(view.epoch().leader())) {
      sender.send(from, new ControlMessage.Referral(view.coordinators()));
    }
  }

  public void ping(NodeId from, ControlMessage.Ping ping) {
    if (ping.reportVersion() >= reportVersion) {
      pingedAt = OptionalLong.of(clock.nanos());
    }
    if (ping.reportVersion() == reportVersion) {
      reportBuffer.acknowledge(ping.acknowledged());
    }
    pong(from, sharedState.version() < ping.version());
  }

  private void ping(NodeId node, Child child) {
    peerMonitor.expect(node);
    sender.send(
        node, new ControlMessage.Ping(sharedState.version(), reportVersion, child.acknowledged));
  }

  public void pong(NodeId from, ControlMessage.Pong pong) {
    Child child = children.get(from);
    if (child == null || !sharedState.state().view().isLive(from, pong.incarnation())) {
      return;
    }
    peerMonitor.heard(from);
    if (pong.reportVersion() == reportVersion) {
      child.acknowledged = Math.max(child.acknowledged, pong.sequence());
      pong.reports().forEach(this::report);
    }
    if (pong.behind() && clock.nanos() >= child.catchUpAt) {
      child.catchUpAt = clock.nanos() + HEARTBEATS_BETWEEN_CATCH_UPS * timings.heartbeatNanos();
      if (!transfers.resend(from)) {
        sharedState.since(pong.version()).forEach(update -> transfers.send(List.of(from), update));
      }
    }
  }

  private void pong(NodeId to, boolean behind) {
    boolean toParent = parent.equals(Optional.of(to));
    List<FileReport> reports = toParent ? reportBuffer.takeUnacknowledged() : List.of();
    long sequence = toParent ? reportBuffer.sequence() : 0;
    sender.send(
        to,
        new ControlMessage.Pong(
            self.incarnation(), sharedState.version(), behind, reportVersion, sequence, reports));
  }

  /** Passes a report towards the leader, unless it belongs to another report version. */
  public void report(FileReport report) {
    if (report.reportVersion() == reportVersion && reportBuffer.add(report)) {
      reported.accept(report);
    }
  }

  private void joinTree(ClusterView view) {
    reportVersion = view.epoch().reportVersion();
    reportBuffer = new ReportBuffer();
    children.clear();
    transfers.forgetChildren();
    parent = Optional.empty();
    detour = List.of();
    if (view.isLive(self.id(), self.incarnation())) {
      SpanningTree tree = ControlTree.of(view, timings.fanOut());
      parent = tree.parent(self.id());
      ancestors = tree.ancestors(self.id());
      detour = tree.detour(self.id());
      tree.children(self.id()).forEach(child -> children.put(child, new Child()));
    }
    peerMonitor.follow(view);
    beatAt = Long.MIN_VALUE;
  }

  /** Workers' turns are spread by their incarnations, which are random, and not by their starts. */
  private boolean isTurnToAskToJoin(long now) {
    long period = timings.joinRequestNanos();
    long last = joinRequestTurn;
    joinRequestTurn = Math.floorDiv(now + Math.floorMod(self.incarnation(), period), period);
    return coordinators.isCoordinator(self.id())
        || period == timings.heartbeatNanos()
        || (last != Long.MIN_VALUE && joinRequestTurn != last);
  }

  /**
   * Whether this node may have been evicted, which nobody would tell it. That includes a deposed
   * leader, so the root asks to join too.
   */
  private boolean outOfTouch(long now) {
    return parent.isEmpty()
        || pingedAt.isEmpty()
        || now - pingedAt.getAsLong() > timings.suspicionNanos();
  }
}
