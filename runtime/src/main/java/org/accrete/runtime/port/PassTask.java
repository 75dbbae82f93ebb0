package org.accrete.runtime.port;

/** The making of one partition of a pass's table. Every attempt at it writes the same bytes. */
public record PassTask(long table, int partition) {}
