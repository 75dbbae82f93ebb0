/**
 * The node process: real threads, sockets, consensus and HTTP around the deterministic node. Start
 * at {@link NodeProcess}.
 */
package org.accrete.server;
