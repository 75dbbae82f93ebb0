package org.accrete.control.api;

/**
 * A snapshot that was found by its number.
 *
 * @param ageMillis how much of its life has passed; 0 for a final answer
 */
public record KeptSnapshot(QueryResult result, long ageMillis) {}
