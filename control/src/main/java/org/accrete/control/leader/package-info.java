/** The leader: one reign's duties put together, and the desk at which requests arrive. */
package org.accrete.control.leader;
