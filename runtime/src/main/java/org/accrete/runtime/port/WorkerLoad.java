package org.accrete.runtime.port;

import java.util.List;

/**
 * What one worker has done for all stages, since its node started. The sums may overflow, so only
 * their differences mean anything.
 *
 * <p>The sums over its steps give its time for a row, by least squares. Large steps count most in
 * that, so a worker does not seem slow merely because it has little to do.
 *
 * @param partitions those that it has in this epoch; at least one
 * @param atNanos by its own clock
 * @param busyNanos for how long it has had work in hand, with or without a processor to do it on
 * @param rowNanos the sum, over the steps that only evaluated, of their rows times their time
 * @param squaredRows the sum of the squares of those steps' rows
 * @param steps how many those were
 */
public record WorkerLoad(
    long epoch,
    List<Integer> partitions,
    long atNanos,
    long busyNanos,
    long rowNanos,
    long squaredRows,
    long steps) {}
