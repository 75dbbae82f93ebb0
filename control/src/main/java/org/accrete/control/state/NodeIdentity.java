package org.accrete.control.state;

import org.accrete.core.env.NodeId;

/**
 * One process.
 *
 * @param incarnation drawn at random when it starts, since a disk that counted might be rolled back
 */
public record NodeIdentity(
    NodeId id,
    String host,
    int workers,
    long memoryBytes,
    long incarnation,
    boolean coordinator,
    long pid,
    String dataDirectory) {}
