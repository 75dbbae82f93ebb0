/** The threads that evaluate, and how each shares its time. Start at {@link Evaluation}. */
package org.accrete.engine.worker;
