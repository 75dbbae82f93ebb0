/**
 * From checked rules to a logical program, in which aggregates are relations, and to the programs
 * that check a rule for evaluation errors. Start at {@link ProgramLowering}. {@link
 * OrderedLowering} and {@link StepRules} take the recursions that aggregate or negate.
 */
package org.accrete.compiler.planner.lowering;
