/** The threads that evaluate, and how each shares its time. Start at {@link EpochEvaluation}. */
package org.accrete.runtime.worker;
