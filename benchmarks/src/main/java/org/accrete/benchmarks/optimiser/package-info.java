/**
 * Measures the optimiser: how much a program's spelling matters, and what each pass gains. Start at
 * {@link org.accrete.benchmarks.optimiser.OptimiserBenchmark}.
 */
package org.accrete.benchmarks.optimiser;
