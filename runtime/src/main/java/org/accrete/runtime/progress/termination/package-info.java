/**
 * Telling from counts alone that asynchronous work has ended. Start at {@link TerminationDetector}.
 */
package org.accrete.runtime.progress.termination;
