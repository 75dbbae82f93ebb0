/**
 * Turns a checked program into stages. Start at {@link org.accrete.compiler.planner.Planner}.
 *
 * <p>A stratum's rules are taken by {@code lowering} to {@code clause}s, which {@code rewrite} and
 * {@code components} may replace with cheaper ones. The {@code worklist} finds those whose inputs
 * are finished, each an {@code extent}, and {@code stage} makes stores and pipelines of them.
 */
package org.accrete.compiler.planner;
