/**
 * Programs as the optimiser works on them: relations defined by clauses of simple goals. Start at
 * {@link LogicalProgram}.
 */
package org.accrete.compiler.planner.logical;
