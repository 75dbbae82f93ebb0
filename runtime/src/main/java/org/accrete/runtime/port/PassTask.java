package org.accrete.runtime.port;

/**
 * A step in the making of one partition of a pass's table. Every attempt at it writes the same
 * bytes.
 *
 * @param slice which of the {@link PassOrder#slices} it sorts. The task after the last of several
 *     merges them
 */
public record PassTask(long table, int partition, int slice) {}
