package org.accrete.core.time;

import java.util.OptionalLong;

/**
 * What the system says of a node's processors. All times are totals since the node started.
 *
 * @param processors how many the node may run on
 * @param processNanos of all its threads, which includes the next three
 * @param wantedNanos for how long its computing threads have had work in hand
 * @param diskCallNanos for how long it has had a call to the disk under way
 * @param ioWaitNanos for how long those processors have stood idle for a disk
 * @param idleNanos for how long they have stood idle otherwise, if the system says
 */
public record ProcessorUse(
    int processors,
    long processNanos,
    long computingNanos,
    long sendingNanos,
    long diskNanos,
    long wantedNanos,
    long diskCallNanos,
    long ioWaitNanos,
    OptionalLong idleNanos) {
  /** For a machine of which only this is known. */
  public static ProcessorUse ofComputing(long wantedNanos, long usedNanos) {
    return new ProcessorUse(
        Integer.MAX_VALUE, usedNanos, usedNanos, 0, 0, wantedNanos, 0, 0, OptionalLong.empty());
  }
}
