/**
 * Joins and tests, a vector at a time, suspendable at any point. Start at {@link OperatorChain}.
 */
package org.accrete.runtime.operator;
