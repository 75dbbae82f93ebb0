/**
 * What the engine is told, what it concludes, and what it needs from storage. Start at {@link
 * ClusterOrders}.
 */
package org.accrete.runtime.port;
