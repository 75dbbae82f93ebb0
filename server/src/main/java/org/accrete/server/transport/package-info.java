/**
 * Frames between nodes over TCP. A node dials a one-way link to a peer for each lane, when it first
 * has something to send in it. A link of facts that breaks is dialled again and resumed ({@link
 * FactStreams}). Any other is reported, and the layers above mend the loss. Start at {@link
 * TcpTransport}.
 */
package org.accrete.server.transport;
