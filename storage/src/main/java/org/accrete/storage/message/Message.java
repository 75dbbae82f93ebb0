package org.accrete.storage.message;

import java.util.List;
import org.accrete.base.table.Part;

/** What nodes say to each other about parts. Any of it may be lost, late or said again. */
public sealed interface Message {
  /** Keep this part; ask me for its chunks. A small part may be the frame's payload. */
  record Offer(Part part) implements Message {}

  /** The offered part is fsynced here. */
  record Stored(Part part) implements Message {}

  /** The offered part cannot be kept here. */
  record Refused(Part part, String reason) implements Message {}

  /** Can you supply this part? */
  record Ask(Part part) implements Message {}

  record Present(Part part) implements Message {}

  record Absent(Part part) implements Message {}

  record Want(Part part, int chunk) implements Message {}

  /** The frame's payload is the chunk. */
  record Chunk(Part part, int chunk) implements Message {}

  /** What you sent failed its checksum. */
  record Suspect(Part part) implements Message {}

  /** Which of these do you hold and mean to keep, by a manifest at least as new as mine? */
  record Confirm(long round, long version, List<Part> parts) implements Message {}

  record Confirmed(long round, List<Part> parts) implements Message {}
}
