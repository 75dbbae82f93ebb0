/**
 * Frames between nodes over TCP. Each node dials up to two one-way links to a peer, one urgent and
 * one for bulk, when it first has something to send. Nothing is sent twice here: a link that breaks
 * is reported, and the layers above mend the loss.
 */
package org.accrete.cluster.transport;
