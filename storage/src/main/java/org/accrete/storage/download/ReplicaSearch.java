package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;

/**
 * Looks for a node that can supply a part: first among its replicas, then among all healthy nodes,
 * and last among the sick. Those are not asked for a part that can be made again.
 *
 * <p>Silence is not absence. A search is exhausted only when every node has denied having the part
 * in two rounds running; one round could miss a copy that moved while it was being asked for.
 */
final class ReplicaSearch {
  private static final long FIRST_PAUSE_NANOS = SECOND / 4;
  private static final long LONGEST_PAUSE_NANOS = 4 * SECOND;

  /** Asking everyone opens a link to every node, so replicas that are only slow get some time. */
  private static final int ROUNDS_FOR_REPLICAS = 5;

  private final StorageIo io;
  private final ManifestView view;
  private final Part part;
  private final Collection<NodeId> likely;
  private final Set<NodeId> awaited = new LinkedHashSet<>();
  private int rounds;
  private boolean askedAll;
  private boolean asksSick;
  private boolean leftOutSick;
  private int fruitlessRounds;
  private long nextRoundNanos;

  /** The {@code likely} holders are asked together with the replicas. */
  ReplicaSearch(StorageIo io, ManifestView view, Part part, Collection<NodeId> likely) {
    this.likely = likely;
    this.io = io;
    this.view = view;
    this.part = part;
  }

  void advance() {
    boolean mayBeAnywhere = view.isCommitted(part) || view.isKeptDead(part);
    boolean denied = awaited.isEmpty() && !askedAll && mayBeAnywhere;
    if (rounds > 0 && !denied && io.nanos() - nextRoundNanos < 0) {
      return;
    }
    int mostRounds =
        ROUNDS_FOR_REPLICAS + ClusterSize.resendMultiplier(view.manifest().hosts().size());
    askedAll =
        rounds > 0 && (askedAll || awaited.isEmpty() || rounds >= mostRounds) && mayBeAnywhere;
    awaited.clear();
    awaited.addAll(askedAll ? view.manifest().hosts().keySet() : view.allReplicas(part));
    likely.stream().filter(view::isUp).forEach(awaited::add);
    awaited.remove(io.self());
    if (view.isStaged(part)) {
      awaited.removeIf(view::isSick);
    }
    leftOutSick = !asksSick && awaited.removeIf(view::isSick);
    awaited.forEach(node -> io.send(node, new StorageMessage.Ask(part)));
    nextRoundNanos =
        io.nanos() + Math.min(LONGEST_PAUSE_NANOS, FIRST_PAUSE_NANOS << Math.min(rounds / 2, 8));
    rounds++;
    countIfFruitless();
  }

  void absentAt(NodeId node) {
    if (awaited.remove(node)) {
      countIfFruitless();
    }
  }

  boolean isExhausted() {
    return fruitlessRounds >= 2;
  }

  /** Whether it has gone on for so long that it should not keep other repairs waiting. */
  boolean isSlow() {
    return rounds > 1;
  }

  private void countIfFruitless() {
    if (askedAll && awaited.isEmpty()) {
      asksSick = true;
      fruitlessRounds += leftOutSick ? 0 : 1;
    }
  }
}
