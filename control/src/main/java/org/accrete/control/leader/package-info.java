/**
 * The leader: one term's duties put together, and the requests that it has yet to answer. Start at
 * {@link Leader}.
 */
package org.accrete.control.leader;
