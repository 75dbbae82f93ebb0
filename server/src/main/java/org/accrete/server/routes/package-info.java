/**
 * The HTTP API: each route checks a request, asks the node's service and shapes the answer. Start
 * at {@link HttpApi}.
 */
package org.accrete.server.routes;
