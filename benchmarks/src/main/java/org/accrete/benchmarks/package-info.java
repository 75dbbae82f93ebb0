/**
 * The main job, timed through the public client and checked, beside the peers that it must beat.
 * Start at {@link Benchmark}.
 */
@NullMarked
package org.accrete.benchmarks;

import org.jspecify.annotations.NullMarked;
