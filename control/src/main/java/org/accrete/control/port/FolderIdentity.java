package org.accrete.control.port;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Where a node's folder records which cluster it belongs to. Safe for any thread. */
public interface FolderIdentity {
  /** The latest that was recorded. After a crash it may be older, but names the same cluster. */
  LastSeen lastSeen();

  /**
   * The first call in a folder's life returns once the cluster's id is durable. Later ones never
   * wait for the disk.
   */
  void record(LastSeen latest);

  /**
   * Completes when a start on an older folder would no longer forget what has been recorded, and
   * the cluster is known not to have moved without this node. That may take for ever.
   */
  default CompletableFuture<Void> sync() {
    return CompletableFuture.completedFuture(null);
  }

  /** Why a {@link #sync} is long overdue, if one is. */
  default Optional<String> reasonNotSynced() {
    return Optional.empty();
  }

  /** Why coordinators that are all on this host may be an old image of a larger cluster, if so. */
  default Optional<String> reasonToDistrustOneHost() {
    return Optional.empty();
  }

  /**
   * A position that was recorded outside the folder, and that the node must not lead without.
   * {@link #lastSeen} may have a higher version and yet lack it, if a restore gave that folder up.
   */
  default Optional<HistoryPosition> recordedElsewhere() {
    return Optional.empty();
  }

  /** For a node whose folder does not outlive it. */
  static FolderIdentity inMemory() {
    AtomicReference<LastSeen> recorded = new AtomicReference<>(LastSeen.NOTHING);
    return new FolderIdentity() {
      @Override
      public LastSeen lastSeen() {
        return Objects.requireNonNull(recorded.get());
      }

      @Override
      public void record(LastSeen latest) {
        recorded.set(latest);
      }
    };
  }
}
