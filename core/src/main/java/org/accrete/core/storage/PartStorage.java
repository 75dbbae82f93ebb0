package org.accrete.core.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/** The seam to table files. Safe for any thread, and never blocks for long. */
public interface PartStorage {
  /**
   * Returns the part as native memory that stays valid while it is reachable. Returns nothing until
   * this node has a copy; asking is enough to make it fetch one, so ask again. The copy may have
   * rotted since it was written, so the reader must verify what it reads.
   */
  Optional<MemorySegment> open(Part part);

  /**
   * Lends a part, wherever it is kept, and leaves nothing on this node's disk. Fails with an {@link
   * IOException} if no node that can be reached has it.
   */
  default CompletableFuture<PartLease> read(Part part) {
    return CompletableFuture.failedFuture(new IOException("this storage lends no parts"));
  }

  /** The part failed a checksum. It is not opened again until it has been checked or replaced. */
  void suspect(Part part);

  /**
   * Writes a part here and at its partition's backups. The future completes once it is fsynced on
   * two hosts (one, if the cluster only ever had one), however the backups change meanwhile. A
   * table that is to have no copies is only written at the owner. It fails if a disk goes on
   * refusing or the table is no longer wanted. Until then the bytes must stay valid; afterwards
   * they are not touched.
   */
  CompletableFuture<DurablePart> publish(Part part, MemorySegment bytes);

  /**
   * Names the tables of which parts are still being made, here or elsewhere. Nobody waits yet for
   * the copies of their earlier parts, so a replica that lags is given longer.
   */
  default void stillMaking(Set<Long> tables) {}

  /** Begins a part that is too large to hold in memory. It does not touch the disk yet. */
  PartDraft newDraft();

  /**
   * Has these nodes fsync a copy of a part that was {@linkplain PartDraft#keepLocally kept
   * locally}. A node that is down is not waited for.
   */
  CompletableFuture<DurablePart> copyTo(List<NodeId> nodes, Part part, MemorySegment bytes);

  /**
   * Deletes this node's copy of a temporary run, or of a staged block that its load has not taken.
   * Whoever has it open can go on reading it.
   */
  void discard(Part run);

  /** As {@link #open}, but gives nothing if this node has no good copy, and fetches none. */
  CompletableFuture<Optional<MemorySegment>> openLocal(Part part);

  /** The disk has refused something other than a part. The leader will hear of it. */
  void diskRefused(String reason);
}
