/** Requests with answers between nodes, over the one-way frames of the network. */
package org.accrete.server.rpc;
