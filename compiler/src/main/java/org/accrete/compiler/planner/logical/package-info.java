/**
 * Rules as the planner works on them: clauses of simple goals, and the relations they define. Start
 * at {@link Clause}.
 */
package org.accrete.compiler.planner.logical;
