/**
 * The HTTP API: each route checks a request, asks the node's service and shapes the answer. Start
 * at {@link Api}.
 */
package org.accrete.cluster.routes;
