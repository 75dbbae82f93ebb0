/**
 * HTTP on the node's one port, with every size and count bounded. It knows no routes. Start at
 * {@link HttpServer}.
 */
package org.accrete.server.http;
