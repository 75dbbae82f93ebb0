package org.accrete.storage.manifest;

/** What a node does for a new file before the file counts as a copy. */
public enum Protection {
  /** The part can be made again, so it is fsynced in the background. */
  NONE,
  /** The part lives only as long as a stage, which is too short to be worth a parity file. */
  FSYNC,
  FSYNC_AND_PARITY
}
