/**
 * The replicated state: a {@link org.accrete.control.state.Catalogue} of small immutable entries,
 * changed only by putting and removing them. Every decision is the leader's; the log just orders
 * them.
 */
package org.accrete.control.state;
