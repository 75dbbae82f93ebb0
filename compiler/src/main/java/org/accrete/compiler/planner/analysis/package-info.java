/**
 * What can be said of a logical program from its inputs' statistics alone: bounds on values, which
 * are proved, and numbers of rows, which are estimated. Start at {@link ProgramStatistics}.
 */
package org.accrete.compiler.planner.analysis;
