/**
 * Cheaper clauses for the same answer, where the shape of the rules allows them. Each class is one
 * rewrite, and {@code Strata} applies them.
 *
 * <p>A table is found again by its name alone. So a relation that a rewrite makes up must have a
 * name that differs whenever its rows can.
 */
package org.accrete.compiler.planner.passes;
