package org.accrete.workloads.direct;

import java.util.Map;

/**
 * A direct algorithm's result.
 *
 * @param outputs by relation
 * @param seconds the algorithm alone, on one thread, at its best
 * @param preparationSeconds reading the input and arranging it, on every core
 * @param joined the input rows that the algorithm looked at: for Dijkstra's, the edges relaxed
 */
public record DirectSolution(
    Map<String, OutputDigest> outputs, double seconds, double preparationSeconds, long joined) {}
