package org.accrete.storage.message;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/** What nodes say to each other about parts. Any of it may be lost, late or said again. */
public sealed interface StorageMessage {
  /** As what a node is to keep a part. Only a required copy may take the last of a disk. */
  enum Role {
    REQUIRED,
    COLD,
    STAND_IN
  }

  /**
   * Keep this part: merge those runs if you have them, or else ask the sources for its chunks. A
   * small part may be the frame's payload.
   */
  record Offer(Part part, Role role, List<NodeId> sources, List<Part> mergedFrom)
      implements StorageMessage {}

  /** How a node is getting an offered part. */
  enum Manner {
    DOWNLOADING,
    /** Several publishers have lately given it stand-ins. */
    DOWNLOADING_SLOWLY,
    /** From files of its own. */
    MAKING
  }

  /** I have written this many chunks of the offered part. */
  record Fetching(Part part, int chunks, Manner manner) implements StorageMessage {}

  /** The offered part is fsynced here. */
  record Stored(Part part) implements StorageMessage {}

  /** The offered part cannot be kept here. */
  record Refused(Part part, String reason) implements StorageMessage {}

  /** Another node takes your place. If you are a replica, fetch the part when you have time. */
  record Excuse(Part part, List<NodeId> sources) implements StorageMessage {}

  /** Can you supply this part? */
  record Ask(Part part) implements StorageMessage {}

  /** I can, and if {@code sending}, some chunks that you want have yet to leave. */
  record Present(Part part, boolean sending) implements StorageMessage {}

  record Absent(Part part) implements StorageMessage {}

  /** All that I have of the part is a file that failed its check. */
  record Damaged(Part part) implements StorageMessage {}

  /** Send me the chunks from {@code first} up to, but not including, {@code end}. */
  record Want(Part part, int first, int end) implements StorageMessage {}

  /** The frame's payload is the chunk. */
  record Chunk(Part part, int chunk) implements StorageMessage {}

  /** What you sent failed its checksum. */
  record Suspect(Part part) implements StorageMessage {}

  /** Which of these do you hold and mean to keep, by a manifest at least as new as mine? */
  record Confirm(long round, long version, List<Part> parts) implements StorageMessage {}

  record Confirmed(long round, List<Part> parts) implements StorageMessage {}
}
