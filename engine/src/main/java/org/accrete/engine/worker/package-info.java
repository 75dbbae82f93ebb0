/** The threads that evaluate, and how each shares its time. */
package org.accrete.engine.worker;
