/**
 * The leader's decisions about queries, from submission through stages to the answer. Start at
 * {@link QueryScheduler}.
 */
package org.accrete.control.query;
