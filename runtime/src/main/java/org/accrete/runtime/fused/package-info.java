/**
 * Small queries, whose strata one node evaluates in memory with no stage. Start at {@link
 * FusedEngine} for the protocol, and at {@link FusedEvaluation} for the evaluation.
 */
package org.accrete.runtime.fused;
