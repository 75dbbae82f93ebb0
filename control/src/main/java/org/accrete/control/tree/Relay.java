package org.accrete.control.tree;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.port.Timings;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Roster;

/**
 * A node's place in the tree. It talks to one parent and a bounded number of children, whatever the
 * size of the cluster.
 *
 * <p>Each node passes an update on by the tree that the update itself describes. So the change that
 * evicts a dead relay goes round it, and its subtree is never waited for or blamed.
 */
public final class Relay {
  private static final int HEARTBEATS_BETWEEN_CATCH_UPS = 3;
  private static final long NANOS_BETWEEN_REPORTS = 10_000_000;

  private static final class Child {
    long acknowledged;
    long catchUpAt = Long.MIN_VALUE;
  }

  private final Identity self;
  private final List<NodeId> coordinators;
  private final Timings timings;
  private final Scheduler clock;
  private final Post post;
  private final Watch watch;
  private final Consumer<FileReport> reported;
  private final Replica replica = new Replica();
  private final Map<NodeId, Child> children = new LinkedHashMap<>();
  private Optional<NodeId> parent = Optional.empty();
  private List<NodeId> wayUp = List.of();
  private List<NodeId> detour = List.of();
  private Uplink uplink = new Uplink();
  private long audit;
  private OptionalLong pingedAt = OptionalLong.empty();
  private long beatAt = Long.MIN_VALUE;
  private long reportAt = Long.MIN_VALUE;
  private long helloTurn = Long.MIN_VALUE;

  /** Makes a relay that tells {@code reported} of each new report from its subtree. */
  public Relay(
      Identity self,
      List<NodeId> coordinators,
      Timings timings,
      Scheduler clock,
      Post post,
      Watch watch,
      Consumer<FileReport> reported) {
    this.self = self;
    this.coordinators = coordinators;
    this.timings = timings;
    this.clock = clock;
    this.post = post;
    this.watch = watch;
    this.reported = reported;
  }

  public Replica replica() {
    return replica;
  }

  /** When this node last heard from its parent, if ever. */
  public OptionalLong pingedAt() {
    return pingedAt;
  }

  /** The nodes between this one and the leader, avoiding a parent that cannot be relied on. */
  public List<NodeId> wayUp() {
    return outOfTouch(clock.nanos()) ? detour : wayUp;
  }

  /** Whether reports are being held back for a moment, to go up together. */
  public boolean owesReports() {
    return uplink.hasUnsent() && parent.isPresent();
  }

  public void step() {
    long now = clock.nanos();
    if (now >= beatAt) {
      beatAt = now + timings.heartbeatNanos();
      children.forEach(this::ping);
      if (isTurnForHello(now) && outOfTouch(now)) {
        post.send(coordinators, new Message.Hello(self));
      }
    }
    if (owesReports() && now >= reportAt) {
      reportAt = now + NANOS_BETWEEN_REPORTS;
      pong(parent.orElseThrow(), false);
    }
  }

  public void update(Message.Update update) {
    List<Message.Update> applied = replica.accept(update);
    Roster roster = replica.state().roster();
    if (roster.epoch().audit() != audit) {
      takePlace(roster);
    }
    applied.forEach(next -> post.send(children.keySet(), next));
  }

  public void ping(NodeId from, Message.Ping ping) {
    if (ping.audit() >= audit) {
      pingedAt = OptionalLong.of(clock.nanos());
    }
    if (ping.audit() == audit) {
      uplink.acknowledge(ping.acknowledged());
    }
    pong(from, replica.version() < ping.version());
  }

  private void ping(NodeId node, Child child) {
    watch.expect(node);
    post.send(node, new Message.Ping(replica.version(), audit, child.acknowledged));
  }

  public void pong(NodeId from, Message.Pong pong) {
    Child child = children.get(from);
    if (child == null || !replica.state().roster().isLive(from, pong.incarnation())) {
      return;
    }
    watch.heard(from);
    if (pong.audit() == audit) {
      child.acknowledged = Math.max(child.acknowledged, pong.sequence());
      pong.reports().forEach(this::report);
    }
    if (pong.behind() && clock.nanos() >= child.catchUpAt) {
      child.catchUpAt = clock.nanos() + HEARTBEATS_BETWEEN_CATCH_UPS * timings.heartbeatNanos();
      replica.since(pong.version()).forEach(update -> post.send(from, update));
    }
  }

  private void pong(NodeId to, boolean behind) {
    boolean toParent = parent.equals(Optional.of(to));
    List<FileReport> reports = toParent ? uplink.takeUnacknowledged() : List.of();
    long sequence = toParent ? uplink.sequence() : 0;
    post.send(
        to,
        new Message.Pong(self.incarnation(), replica.version(), behind, audit, sequence, reports));
  }

  /** Passes a report towards the leader, unless it belongs to another audit. */
  public void report(FileReport report) {
    if (report.audit() == audit && uplink.add(report)) {
      reported.accept(report);
    }
  }

  private void takePlace(Roster roster) {
    audit = roster.epoch().audit();
    uplink = new Uplink();
    children.clear();
    parent = Optional.empty();
    detour = List.of();
    if (roster.isLive(self.id(), self.incarnation())) {
      Tree tree = new Tree(roster, timings.fanOut());
      parent = tree.parent(self.id());
      wayUp = tree.wayUp(self.id());
      detour = tree.detour(self.id());
      tree.children(self.id()).forEach(child -> children.put(child, new Child()));
    }
    watch.follow(roster);
    beatAt = Long.MIN_VALUE;
  }

  /** Workers' turns are spread by their incarnations, which are random, and not by their starts. */
  private boolean isTurnForHello(long now) {
    long period = timings.helloNanos();
    long last = helloTurn;
    helloTurn = Math.floorDiv(now + Math.floorMod(self.incarnation(), period), period);
    return self.coordinator()
        || period == timings.heartbeatNanos()
        || (last != Long.MIN_VALUE && helloTurn != last);
  }

  /**
   * Whether this node may have been evicted, which nobody would tell it. That includes a deposed
   * leader, so the root says hello too.
   */
  private boolean outOfTouch(long now) {
    return parent.isEmpty()
        || pingedAt.isEmpty()
        || now - pingedAt.getAsLong() > timings.suspicionNanos();
  }
}
