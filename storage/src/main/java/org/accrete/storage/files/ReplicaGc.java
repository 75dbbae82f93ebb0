package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;

/**
 * Deletes files: those of dead tables, and spare copies of partitions that have moved away.
 *
 * <p>Invariant: deleting a spare copy never leaves a live part on too few hosts, however stale this
 * node's manifest is. It goes only when the partition's replicas each confirm a verified copy that
 * they mean to keep by a manifest at least as new. Such a replica can drop its own copy only under
 * a still newer manifest, by the same rule, so the chain of promises always ends at nodes that hold
 * the part.
 */
public final class ReplicaGc {
  private static final long SWEEP_NANOS = SECOND;

  /** A spare copy may have been fetched for a reader who has yet to open it. */
  private static final int GRACE_SECONDS = 5;

  private static final int MAX_PER_SWEEP = 1024;
  private static final int SWEEPS_PER_ROUND = 3;

  private final StorageIo io;
  private final ManifestView view;
  private final LocalParts local;
  private final Map<Part, Set<NodeId>> confirmations = new LinkedHashMap<>();
  private long sweptNanos;
  private long sweeps;
  private long round;

  public ReplicaGc(StorageIo io, ManifestView view, LocalParts local) {
    this.io = io;
    this.view = view;
    this.local = local;
    this.sweptNanos = io.nanos();
  }

  /** The dead files that are spared. */
  public List<Part> kept() {
    return !view.keepsDeadFiles()
        ? List.of()
        : local.olderThan(0).stream().filter(view::isKeptDead).toList();
  }

  public void advance() {
    if (io.nanos() - sweptNanos >= SWEEP_NANOS) {
      sweptNanos = io.nanos();
      local.olderThan(0).stream()
          .filter(view::isGarbage)
          .limit(MAX_PER_SWEEP)
          .forEach(local::remove);
      if (++sweeps % SWEEPS_PER_ROUND == 0) {
        askAboutSpares();
      }
    }
  }

  /** Deletes the runs of other nodes' checkpoints, to make room for a part. */
  public void dropCheckpointedRuns() {
    local.olderThan(0).stream()
        .filter(part -> view.isTemporaryRun(part) && !view.owns(view.partitionOf(part)))
        .forEach(local::remove);
  }

  /** Promises that were made under another placement no longer count. */
  public void placementChanged() {
    confirmations.clear();
  }

  public void confirm(NodeId from, StorageMessage.Confirm request) {
    if (view.manifest().version() >= request.version()) {
      List<Part> kept =
          request.parts().stream()
              .filter(
                  part -> view.isPlacedHere(part) && local.isStored(part, view.protection(part)))
              .toList();
      io.send(from, new StorageMessage.Confirmed(request.round(), kept));
    }
  }

  public void confirmed(NodeId from, StorageMessage.Confirmed reply) {
    for (Part part : reply.parts()) {
      Set<NodeId> confirmers = confirmations.get(part);
      if (confirmers != null && reply.round() == round) {
        confirmers.add(from);
        List<NodeId> replicas = guarantors(part);
        if (confirmers.containsAll(replicas) && view.spanEnoughHosts(replicas)) {
          local.remove(part);
        }
      }
    }
  }

  /** The nodes that must have the part before a spare copy may go. */
  private List<NodeId> guarantors(Part part) {
    return view.isIrreplaceable(part.table())
        ? view.allReplicas(part)
        : view.requiredReplicas(view.partitionOf(part));
  }

  private void askAboutSpares() {
    round = io.nanos();
    confirmations.clear();
    Map<NodeId, List<Part>> questions = new LinkedHashMap<>();
    for (Part part : local.olderThan(GRACE_SECONDS)) {
      // There may be no other host for the copy that a sick node has.
      boolean kept = view.isSelfSick() && view.isIrreplaceable(part.table());
      boolean spare = !kept && !view.isPlacedHere(part) && view.isCommitted(part);
      if (spare && confirmations.size() < MAX_PER_SWEEP) {
        confirmations.put(part, new HashSet<>());
        for (NodeId replica : guarantors(part)) {
          questions.computeIfAbsent(replica, _ -> new ArrayList<>()).add(part);
        }
      }
    }
    long version = view.manifest().version();
    questions.forEach(
        (replica, parts) -> io.send(replica, new StorageMessage.Confirm(round, version, parts)));
  }
}
