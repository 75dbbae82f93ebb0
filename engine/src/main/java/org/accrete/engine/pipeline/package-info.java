/** Joins and tests, a vector at a time, suspendable at any point. Start at {@link Chain}. */
package org.accrete.engine.pipeline;
