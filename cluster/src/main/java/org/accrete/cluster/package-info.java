/** The node process: real threads, sockets, consensus and HTTP around the deterministic node. */
package org.accrete.cluster;
