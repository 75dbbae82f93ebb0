/** HTTP on the node's one port, with every size and count bounded. It knows no routes. */
package org.accrete.cluster.http;
