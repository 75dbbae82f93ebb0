/** Telling from counts alone that asynchronous work has ended. Start at {@link Quiescence}. */
package org.accrete.engine.termination;
