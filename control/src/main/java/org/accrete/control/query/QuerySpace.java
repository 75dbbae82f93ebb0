package org.accrete.control.query;

import java.util.Optional;
import java.util.Set;

/** What a leader knows of one unfinished query's disk and memory, on all nodes together. */
final class QuerySpace {
  /** A worker has lost its share of the running stage for want of disk. */
  record DiskFailure(long stage, long epoch, String reason, long atMillis) {}

  final IndexCache.Pins pins = new IndexCache.Pins();

  /** What it holds now: its tables and its stage's state. */
  long heldBytes;

  /** Its stage's state alone, which should be in memory. */
  long stateBytes;

  /** The most that it is expected to hold: an estimate, until it has held more. */
  long diskClaim;

  long memoryClaim;

  /** Whether it has begun, and has not yielded since. */
  boolean running;

  long runningSinceMillis;

  /** When its stage was last seen waiting for a place. */
  long suspendedAtMillis;

  /**
   * Whether it has run for longer than an ordinary query does, and may never end. It stays so in
   * later stages, or those who have started beside it would have to yield.
   */
  boolean overdue;

  /** Whether this leader has looked at it yet. */
  boolean measured;

  /** Whether its next stage is waiting for room. */
  boolean waiting;

  /** The queries that it made room for, and that must end before it starts again. */
  Set<Long> yieldedTo = Set.of();

  /** Whether it has yielded the disks while a query was overdue. It then waits even for such. */
  boolean hasHadItsTry;

  Optional<DiskFailure> failure = Optional.empty();
}
