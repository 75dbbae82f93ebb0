package org.accrete.runtime.partition;

/**
 * Where a partition is in its stage.
 *
 * <pre>
 * RESTORING -> RUNNING -> AT_FIXPOINT -> SEALING
 *                 ^            |            |
 *                 +------------+------------+   a recovery brought it new rows
 * </pre>
 *
 * Only a stage that has several fixpoints ever goes back. In any other, a partition at the fixpoint
 * has every row that a recovery could send it.
 */
public enum PartitionState {
  /** Taken over from another node, and reading its checkpoint. */
  RESTORING,

  /** Merging rows and firing facts. */
  RUNNING,

  /** Its stores are final, and it waits for the memory in which to write them. */
  AT_FIXPOINT,

  /** Other threads are writing its stores as parts, or have written them. */
  SEALING;

  boolean mayBecome(PartitionState next) {
    return switch (this) {
      case RESTORING -> next == RUNNING;
      case RUNNING -> next == AT_FIXPOINT;
      case AT_FIXPOINT -> next == SEALING || next == RUNNING;
      case SEALING -> next == RUNNING;
    };
  }
}
