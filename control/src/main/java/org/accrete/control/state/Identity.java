package org.accrete.control.state;

import org.accrete.base.world.NodeId;

/**
 * One process.
 *
 * @param incarnation drawn at random when it starts, since a disk that counted might be rolled back
 */
public record Identity(
    NodeId id,
    String host,
    int workers,
    long memoryBytes,
    long incarnation,
    boolean coordinator,
    long pid,
    String dataDirectory) {}
