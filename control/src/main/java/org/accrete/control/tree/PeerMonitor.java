package org.accrete.control.tree;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;

/**
 * Notices peers that do not answer this node, and tells the leader, who alone decides.
 *
 * <p>A node watches its children in the tree, which covers every member. It also probes, a few at
 * each heartbeat, the peers that it has been sending data to, which finds two members that reach
 * the leader but not each other.
 */
public final class PeerMonitor {
  private static final int PROBES_PER_HEARTBEAT = 4;
  private static final int MOST_PROBES_UNANSWERED = 16;

  private final NodeIdentity self;
  private final HeartbeatSettings timings;
  private final Scheduler scheduler;
  private final ControlSender sender;
  private final PauseFreeClock clock;
  private final ConcurrentSkipListSet<NodeId> contacted = new ConcurrentSkipListSet<>();
  private final Map<NodeId, Long> unansweredSince = new TreeMap<>();
  private final Set<NodeId> probed = new TreeSet<>();
  private final Map<NodeId, ControlMessage.Symptom> broken = new TreeMap<>();
  private ClusterView view = new Catalogue().view();
  private NodeId lastProbed;
  private long lookAt = Long.MIN_VALUE;

  public PeerMonitor(
      NodeIdentity self, HeartbeatSettings timings, Scheduler scheduler, ControlSender sender) {
    this.self = self;
    this.timings = timings;
    this.scheduler = scheduler;
    this.sender = sender;
    this.clock = new PauseFreeClock(scheduler, timings);
    this.lastProbed = self.id();
  }

  /** Notes that data was sent to the peer. Safe for any thread. */
  public void contacted(NodeId peer) {
    contacted.add(peer);
  }

  /** Frames to or from the peer may have been lost, which only a new epoch makes good. */
  public void linkFailed(NodeId peer, ControlMessage.Symptom symptom) {
    if (isPeer(peer) && broken.put(peer, symptom) != symptom) {
      accuse(peer, symptom, 0);
      contacted.add(peer);
    }
  }

  public void heard(NodeId peer) {
    unansweredSince.remove(peer);
    probed.remove(peer);
  }

  public void step() {
    long now = clock.nanos();
    if (scheduler.nanos() < lookAt) {
      return;
    }
    lookAt = scheduler.nanos() + timings.heartbeatNanos();
    chooseProbes();
    sender.send(probed, new ControlMessage.Probe());
    broken.forEach((peer, symptom) -> accuse(peer, symptom, 0));
    unansweredSince.forEach((peer, since) -> {
      if (now - since >= timings.suspicionNanos()) {
        accuse(peer, ControlMessage.Symptom.SILENT, now - since);
      }
    });
  }

  void expect(NodeId peer) {
    unansweredSince.putIfAbsent(peer, clock.nanos());
  }

  /** Goes on doubting those that are still members, although they may be children no more. */
  void follow(ClusterView next) {
    if (next.epoch().number() != view.epoch().number()) {
      broken.clear();
    }
    ClusterView previous = view;
    view = next;
    unansweredSince
        .keySet()
        .removeIf(peer -> !isPeer(peer) || !next.findLive(peer).equals(previous.findLive(peer)));
    probed.clear();
    probed.addAll(unansweredSince.keySet());
  }

  private void chooseProbes() {
    for (int i = 0; i < PROBES_PER_HEARTBEAT && probed.size() < MOST_PROBES_UNANSWERED; i++) {
      NodeId next = contacted.higher(lastProbed);
      if (next == null && (next = contacted.pollFirst()) == null) {
        return;
      }
      contacted.remove(next);
      lastProbed = next;
      if (isPeer(next)) {
        probed.add(next);
        expect(next);
      }
    }
  }

  private boolean isPeer(NodeId node) {
    return view.isLive(self.id(), self.incarnation())
        && view.isLive(node)
        && !node.equals(self.id());
  }

  private void accuse(NodeId peer, ControlMessage.Symptom symptom, long forNanos) {
    Epoch epoch = view.epoch();
    sender.send(
        epoch.leader(), new ControlMessage.Suspicion(peer, symptom, epoch.number(), forNanos));
  }
}
