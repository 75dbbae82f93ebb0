/**
 * From text to plans. {@link Compiler} takes text through {@code syntax} and {@code check} to a
 * {@code program}, and the {@code planner} makes a {@code plan} for each of its stages.
 */
package org.accrete.compiler;
