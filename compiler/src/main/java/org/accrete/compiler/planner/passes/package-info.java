/**
 * The logical optimiser: a list of passes, each a function from a program to one with the same
 * answers. Start at {@link org.accrete.compiler.planner.passes.Optimizer}.
 *
 * <p>To add a pass, implement {@link org.accrete.compiler.planner.passes.Pass}, put it in {@code
 * Optimizer.PASSES}, and give it a file of programs in {@code src/test/resources/programs/passes}.
 * CONTRIBUTING.md has the steps.
 */
package org.accrete.compiler.planner.passes;
