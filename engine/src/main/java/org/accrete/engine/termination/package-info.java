/** Telling from counts alone that asynchronous work has ended. */
package org.accrete.engine.termination;
