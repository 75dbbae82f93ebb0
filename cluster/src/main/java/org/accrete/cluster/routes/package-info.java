/** The HTTP API: each route checks a request, asks the node's service and shapes the answer. */
package org.accrete.cluster.routes;
