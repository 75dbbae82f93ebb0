/**
 * Records as bytes, for control messages and replicated state. Facts travel as columns instead.
 * Start at {@link Codec}.
 */
package org.accrete.core.wire;
