package org.accrete.server.transport;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.accrete.core.env.NodeId;

/**
 * Turns away members of this cluster that run another build, and remembers them for the operator.
 */
final class BuildMismatches {
  private static final Logger LOG = Logger.getLogger(BuildMismatches.class.getName());

  private final PeerHandshake own;
  private final Consumer<NodeId> greet;
  private final Map<NodeId, String> refused = new ConcurrentSkipListMap<>();

  /** A peer is greeted when it is first refused, so that it learns why. */
  BuildMismatches(PeerHandshake own, Consumer<NodeId> greet) {
    this.own = own;
    this.greet = greet;
  }

  boolean admits(PeerHandshake.Hello peer) {
    if (peer.build().equals(own.build())) {
      refused.remove(peer.sender());
      return true;
    }
    refuse(peer.sender(), peer.build());
    return false;
  }

  void refuse(NodeId peer, String build) {
    if (!build.equals(refused.put(peer, build))) {
      LOG.warning(describe(peer, build));
      greet.accept(peer);
    }
  }

  Optional<String> complaint() {
    return refused.entrySet().stream()
        .findFirst()
        .map(peer -> describe(peer.getKey(), peer.getValue()));
  }

  private String describe(NodeId peer, String build) {
    return "node %s runs build %s of Accrete and node %s runs build %s, so they refuse each other; install one release on every machine, and restart its node"
        .formatted(peer, build, own.self(), own.build());
  }
}
