/** Joins and tests, a vector at a time, suspendable at any point. */
package org.accrete.engine.pipeline;
