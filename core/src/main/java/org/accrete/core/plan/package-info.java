/**
 * What the planner hands to the engine, which sees nothing else of a program. Start at {@link
 * StagePlan}.
 */
package org.accrete.core.plan;
